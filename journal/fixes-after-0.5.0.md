# Fixes after 0.5.0

## The first landing

Interruptions took most of the working time, so little of the plan landed.

**Landed.** Feature level 6, the fix of SQL's timestamps, and the fixes of PostgreSQL's deletions and slots, but for the slot that starts late. No new tester has tried any of them. The open bugs' scripts are in `faults/known`, but were not run from there, and `.ci/run` does not run them yet. `faults/run`, `faults/rolling/run` and the earlier scripts were not run, and no cost was timed.

**Testers,** all models, tried 0.5.0. Their finds are in `faults/known/moves`, `streams` and `tools`. Each of the 13 ran only once each way. Records were checked against 151 of the 358 promises. Of ten shared scenarios, `lakes` met its known bug, and `sql` failed one check of `find`, which is unexplained.

**Written but not landed.**

| Work | What it lacks |
|---|---|
| Hinted reads and subqueries | The oracle and the scripts were not run. Some right subqueries would lose their state in an upgrade. |
| Places and rolling folders | 17 scripts pass, but 3 of 8 in `RollingGuardsTest` failed, and so did Error Prone. |
| Slow records and rotated logs | `SlowConsumerTest` fails in its set-up, four cases pause for 16 to 18 s, and lateness may come to depend on timing. It changes the protocol. |
| Timers that read collected state | `CollectedRunsTest` shows it. The untried fix is for `Residency.needsMaintenance` to notice a changed view. |
| `dead-letter` and the tests that fail by chance | It compiles, and is untested. Product code reads a test's variable, which should be a field of `Context`. |
| SQL's change streams | It is unfinished. |

**Not begun.** Restores, repairs, values, the lake's UUIDs, a key's order and the names of SQL's operators.
