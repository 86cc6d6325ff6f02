# `rescale` and `upgrade` could wait for a barrier for ever

**Found.** The known issues of 0.7.0 said that slow timers hold `stop` and `rescale`. A tester of the core, a model, found the same of `upgrade` during a move, with `upgrade-waits-for-ever-on-a-stuck-move.sh`.

**Cause.** `stop` did roll back after 30 s, and `cancel` never waited. A rescale had no deadline. An upgrade's began only once no task was moving.

**Fix.** A rescale rolls the epoch back once it has waited 30 s for a barrier or a move, and an upgrade once it has waited 5 s for a move. The time for which nodes are warmed does not count.

**Test.** `LifecycleTest.aCommandReturnsThoughNoBarrierPasses` has each command, with and without a move. Three of its eight cases never got an answer without the fix.

**Cost.** A rescale during an outage of the store that lasts 30 s rolls an epoch back. Slow timers can still hold an epoch open.
