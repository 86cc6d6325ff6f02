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

## The second landing

**Landed.** All the work that the first landing left, and all but four rows of its table of open bugs. Each has a file in `bugs/`. The [known issues](../docs/troubleshooting/known-issues.md) have what is open.

**Testers,** all models.

| Tester | Finds | What held |
|---|---|---|
| The core and the promises, on 870274e4 | 3 | Eight scenarios rolled from 0.5.0, back and forward, over 3.6 million events and 177 faults. Of the 30 scenarios, 17 ran on this code alone. `faults/rolling` is as strict as it was. |
| SQL and connectors, on 870274e4 | 11, two of them caused by the first landing | Five runs of 5 million rows were exact, and so were five of a script that 0.5.0 compiled. `audit` found the old damage, and `repair` corrected it. |
| The operator's tools, on 870274e4 | 12 | Two runs under load with faults and six repairs |
| Fixes to the core, places, restores and values | 5, four of them new | Two runs of 300,000 records through faults |
| Fixes to SQL | 5, all new | About 20 queries that were upgraded from 0.5.0 with their state |
| Fixes to connectors, purges and repairs | 5, four of them new | Purges through kills, and 31 rotations of a log |
| Mixed releases | 2, both new | A roll forward, back and forward, with 1.4 million records |

All of those are mended but two of class D. So the fixes themselves caused at least 17 bugs.

**No new tester has tried** the mends of the last four testers' finds, or what landed in the last half hour of work. That includes the timing of links in `QueueLimit`, PostgreSQL's lookups and timeouts, `MoveCheck`, `QuietCheck`, the names of operators, lookups beside an empty partition, `serial=true`, the alerts, and repairs of keys and timers. `keep`, hints, users' functions and the guards on values were only read.

**Faults.** Rounds 0 to 7 of `faults/run` held every promise on b72b3796, one at a time on six cores, with 176 faults. The other 16 rounds and the traced one were not run. Later changes to the protocol have had only the short campaign in `.ci/run`: the collector, the padding, drains, crashes in changes of their own, the erasure of packs, and watermarks for lookups. The last of those is not in the simulation.

**Checks that fell short.**

- Many tests were written with or after their fixes, and some were never run without them. Not every test with threads was repeated ten times.
- The earlier scripts, the 5,000 random queries and the cost of the fixes were not run.
- The arguments that an overwritten file and a slow rename on S3 can't be mended have had no independent check. The second's original script passes only because `status` names the copy, so its case here is stricter.
- Most rows under "Without a case" in the known issues lack the failing test that they should have.
- `TrialIT` and `BackupIT` were changed, because a file that comes back with its id raises no question now, and a redirect no longer vouches for inputs.

**Scripts that pass by a refusal or a stop.** In SQL, they are the three queries that Flink refuses, the names of operators, added queries, changed functions, unknown options, an accumulator's order, and files in another encoding. Of 81 scripts with subqueries that 0.5.0 had run, 51 can't be upgraded with their state. In PostgreSQL, they are the late start, inherited tables, deferrable keys, the step back and five migrations. In the lake, they are upserts with no key, partitions of CSV, and a missing column. In folders, they are a cut file and files that may have moved, and a rotated log's late lines are named but not read. `try` and `repair` cannot verify other inputs, lookups or metadata, and leave some rows to the user.

**Left to do,** beside the known issues.

- A copy beside its original shares its slot and its consumer group.
- Of the plan's caveats, at least the revived tokens, the store without its mount, the role `status` and `-XX:-SplitIfBlocks` in kept tests were not begun. Nor were the 24 contradictions, the cap on logs in flight, the summaries that grow, four of the console's items, or the seeded tests for commands and for guards on values.
- The cure for tests that fail by chance is partial. Nodes in other processes keep production's limits, and many tests still poll. `TrialIT` polls with no limit.
- Leads: slow lookups in a source take twice as long as on 0.5.0. A slow store may pass for slow records. `RowSieve` may take two spellings of a key for two keys. A codec for Avro does not check unsigned numbers. `TestPipeline` keeps static fields through its restarts. After a restore, `apply` may submit again a pipeline that is newer than the backup. `fork --from-epoch` accepts a slot that does not exist.
