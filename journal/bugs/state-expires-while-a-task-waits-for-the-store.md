# A script's state expired while its task waited for the store

**Found by** a tester, a model, who tried to break [the fix for a task that is away](state-expires-while-its-task-is-away.md).

**How it showed.** A key got five rows a second, and its state lasted 6 s. Its task moved or restarted, and reads of state then stalled for 15 s. The count began again.

**Cause.** The clock by which state expires was a fixed time behind the wall clock throughout an attempt. The earlier fix restarted a script after a move of over 3 s, but a task counts as open before it has read any state.

**Fix.** From feature level 8 that clock stands while any task of the attempt can't run, and the restart is gone.

- A node's `Standstills` count the time for which a task is opening, is between two nodes, or is blocked within a step. The tasks behind it get no input either, so nodes tell each other how far the clock is behind, and keep the most.
- A task's `RunningTime` makes up for that by standing still, so it never falls.
- A cause's readings note each change, by the reading of the wall clock from which it holds. So a replay of one key needs no other event, and a fix may read the clock elsewhere. A trial reads an epoch's changes ahead, for events that production did not have.
- A snapshot has the earlier of its task's time and the leader's.

Scripts of 0.7.0 get this with no upgrade, since they already ask the node how far the clock is behind.

**What we rejected.**

| Option | Why not |
|---|---|
| Restart after any long wait | That asks more of a store that is in trouble, and may never end. |
| Stop only the task that waits | The state behind it still expires. |
| Stop the clock for the epoch after a move | With moves at most barriers, state would never expire. A read may also stall in any later epoch. |
| Hold the task's wall clock back until the barrier | It needs no new reading in the logs, but `NOW()` could come before a row was written. |
| Count waits for credit, or every read of the store | In a wide backlog some task is always waiting, so state would never expire just when there is most of it. |

**Tests.** `StandstillsTest` stalls the store under a task that has moved, and `StandstillReplayTest` audits, replays and tries a task behind one that was away. Both fail if the clock does not stop.

**Cost.** A block counts only once it has lasted a second, and then from its start. Nodes look four times a second, so up to half a second of a standstill still counts as running. State outlasts its lifetime by the time that moves take. A trial of such a script reads each keyed log once more. Below level 8 a slow move ages state, as in 0.7.0.
