# A script's state expired while its task was moving

**Found.** The independent check of moves and handovers, a model, found it with `state-expires-while-its-task-is-away.sh`. A count began again at 1 after the store had stalled during a move.

**Cause.** A moved task does nothing until its epoch commits, while the clock of expiry runs on. The same mistake was in every commit: it noted the time of the commit in the snapshots, so a stall of the store before a `stop` or a crash aged the state, though the rows of that time were rolled back or never read.

**Fix,** of which [the restart has since gone](state-expires-while-a-task-waits-for-the-store.md). A snapshot has the time of its barrier. If a task of a script with a lifetime is away for 3 s, the move's epoch still commits, and the attempt ends before the next one can.
Ending it at once would have undone the move, so a drain on a slow store would never have finished.
To spare the restart, every task would have to wait at the move's barrier, and take a new offset of the clock from the commit. That stops the whole pipeline at each move, and changes the logs' headers within an attempt, so we did not build it.

**Test.** `TaskMovesTest.aScriptsStateDoesNotAgeWhileATaskIsLongAway` failed in both respects without the fix.

**Cost.** Such a script restarts after a slow move, as one behind a long backlog is. After any restart, state may live longer by the time that the last barrier took.
