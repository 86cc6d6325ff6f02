# A script's state expired while a worker was frozen

**Found by** a tester, a model, who tried to break [the clock that stands for a blocked task](state-expires-while-a-task-waits-for-the-store.md).

**How it showed.** Eight keys each got five rows a second, and their state lasted 3 s. A node that did not lead the script was stopped for 4 s, and counts began again.

**Cause.** Each node watched only its own tasks, and a frozen node watches nothing. The others saw no input and let their state expire, and the frozen node's tasks woke to a clock that had leapt. A cut or stalled link did the same.

**Fix.** The nodes of such a script tell each other how far the clock is behind at every look, four times a second, and not only when that has changed. A node's silence counts as a block. A task that reads the clock first checks that its own node's watchdog has been running, since either may wake first.

**Tests.** `StandstillsTest.theClockStandsWhileTheNodeOfTheSourceCannotBeHeard` stalls a link, and fails if nodes are not looked at. Two more cases there count silences and freezes exactly.

**Cost.** Each node of a script with a lifetime sends each other one four frames of a few bytes a second. As for any block, the first second is noticed only afterwards, so a key that has under a second left can still expire.
