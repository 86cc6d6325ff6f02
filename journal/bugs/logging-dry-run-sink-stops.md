# A sink that only logged its epochs stopped the pipeline's outputs

**Found by** the third landing's tester of clients, a model. Our fix of [probe-poisons-a-dry-run-sink](probe-poisons-a-dry-run-sink.md) caused it. **It is open.**

**How it showed.** A sink logged "dropping epoch N" and read nothing. Its first output came after a restart, and all outputs stopped as if the store had been restored.

**Cause.** It asks for the number and returns, which is just what a sink does that skips an epoch which it has from a lost history.

**A fix that we took out** (`sink-with-a-plugin-skips-after-a-restore`). Before it refused a sink, the leader looked through its jar, and let it pass if nothing there named `Sink.Part` or `readInto`.
A tester of the fixes, a model, loaded a sink from a nested jar. It was taken for one that can't read, so after a restore its skipped records were lost in silence. Code can come from anywhere, so no scan can show that a sink never reads.

**What is left.** A sink that logs its epochs and drops them stops if its first output comes under a later leader or URL, or if it has read before. Its case is `faults/known/sinks/logging-dry-run-sink-stops.sh`.
Take a backup while the nodes are down, before the sink's first output. Starting them again, and starting them after a later history has been rolled back to that backup, show the leader the same store. In both the sink asks for the number and returns.
Going on would lose a skipping sink's records in the second, and the stop loses nothing.

| Design, on paper | Why it was not built |
|---|---|
| Give every sink the first epoch, even if it is empty, to learn its habit | All sinks would get a call that they never had, and one that is down would hold up the others. It does nothing for a pipeline that is already running. |
| Believe a sink that does not ask for the publisher | One that skips by the number alone would lose records. |
| Believe it until it reads something | By then the skipped output has been collected. |
| Tell a restart from a restore by the nodes' folders or the files' times | Another node may have led the lost history, and a snapshot keeps the times. |

**Tried in landing 4,** by a fixer, a model, that wrote none of the above. It built a leader that believes every sink whose habit is unknown, and the case passed.
Then it took a backup before the first output of a sink that skips the epochs that it has, let 13 records be published, restored the backup and sent 50 more. That build lost all 50, while `status` called them published. The unchanged build stopped the output. So the change was dropped.
Two more designs failed on paper. A node's note of a clean stop comes back with a snapshot of the whole machine. Letting the other outputs go on takes a backlog for each output, which is a redesign, and would leave this one stopped.

**Test.** `DiscardingSinkTest.oneThatSkipsIsNotTakenToDiscardThoughItsCodeIsOutsideTheJar` failed with "the condition never came to hold" while the scan was there. The scan's own test went with it.
