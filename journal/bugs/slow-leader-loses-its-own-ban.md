# Each leader in turn was left out for being slow, and the next forgot it

**Found by** the logs of [a live run on 64 machines](../where-the-time-goes.md#live-input), and a model that tested [slow machines](../slow-machines.md). No release had the first part.

**How it showed.** A pipeline that was behind changed its leader 12 times in four minutes, with no fault. Each new leader lost its tasks within 15 to 35 s, and each such move stopped the whole pipeline. Nodes that had been left out got work again under the next leader.

**Cause.** Leading 64 nodes takes time from the leader's own tasks, so on two cores it looked like a slow machine. It left, and passed that cost on. Bans were only in the leader's memory. Our first fix put the leader's own ban in the baton, which mended neither.

**Fix.** A leader that is slow gives up its tasks and goes on leading. It leaves only if it is drained or sick, or if the controller moves it. Heartbeats tell the controller of each pipeline's bans, and it hands them to the next leader. The baton's field is gone.

**Test.** In `SlowMachineTest`, `aNodeThatIsSlowBecauseItLeadsGoesOnLeading` and `aSlowNodeStaysOutUnderTheNextLeader` failed without the fix.

**Cost.** A leader with no tasks is one more node whose loss restarts the pipeline. If the leader and the controller are lost together, a slow node's next trial comes early, with one task.
