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

**CI refused this landing,** for one case of `MovedOnTest`, though `.ci/run` had passed twice. Before that, all 76 starred scripts had passed with and without their controls, and rounds 8 to 17 of `faults/run` had held on d75326db, with 220 faults.

## The third landing

It carries the second's work too. The test that CI refused had met [a real bug in trials](bugs/try-leaves-a-channel-awake.md).
To look for more like it, the tests of 14 modules with threads and the integration tests of three ran once on a build that stalls tasks and threads at random. None failed.

**Landed.** Nearly all the bugs that had no case, the plan's caveats but one ([the whole list](caveats-of-0.5.0.md)), the cap on logs in flight, the summaries, the copy beside its original, the console's faults, and putting tables back after a restore. The four `leads-*.md` files have the leads.

**Testers,** all models.

| Tester | Finds |
|---|---|
| The core and the promises, on d75326db | 2, and no wrong answer. The scenarios that had not run all held, three of them only on a second run, after they had missed limits of time on saturated cores. |
| SQL and connectors, on d75326db | 14, 11 of class A |
| The operator's tools, on d75326db | 8, 7 of class A |
| Putting tables back | 15, 11 of class A, nearly all caused by that fix |
| Its mends, and the connectors | 6, 4 of class A |
| Fixes to SQL | 11, 6 of class A, most caused by the fixes |
| Fixes to the core | 2 of class D, both caused by the fixes |
| Fixes to repairs and leaks | 5 gaps, 4 of class A |
| The last mends | 4 of class A, and one earlier find that was not mended |

That is 67, so the testers have not run dry. Seven of them are open, wholly or in part, beside the digits of a partition's time.

**Undone.** Cutting times to their columns caused two wrong answers. Passing over kept tables could change an answer to cure a slow one.

**Runs.**

| Check | Result |
|---|---|
| `faults/run pressure`, on 6c6de5a8 | It passed. The cap changed twice afterwards. |
| `faults/run --round 18,19,20`, on 37b98f87 | Every promise held, with 66 faults. |
| `faults/run --round 21,22,23`, on 966cf109 | Likewise, with 66 more. |
| `.ci/run`, on 314292ab | `GeneratedTypesTest` failed, since it still demanded the `?` for half a surrogate pair. It now demands the refusal. |
| The 336 scripts of earlier releases' bugs, on 39745c5f | 331 were right, and one more once it had its libraries. One is the open bug of timers. Three fail because a redirect no longer vouches for followed files, as the plan decided. Copies that add `restore --inputs-whole` pass. |
| 5,150 random queries, judged by PostgreSQL | 5,145 agreed and 5 were refused. They missed a wrong answer over outer joins that a tester found, and were not run again after its fix. |
| 104 of them on a cluster | All agreed and passed an audit, 102 through a kill. |
| The scripts of SQL's lanes, on 0658fc0f | 75 of 79 were right, and time ran out for four. Their controls were not run. |
| Nexmark | 23 queries agree, and upgrade from 0.5.0 with their state. Three then differ in timestamps unless they have one task, which fits 0.5.0's own bug but was not confirmed. |
| Random migrations | 500 seeds held. |
| Seeded tests on d0fe2a92 | SQL's four and `EverySinkIT` fail there. Those for barriers, guards and commands failed with their fixes switched off. That for erasure was not tried so. |
| Files as people save them | [Several forms](leads-sql-tables.md#files-as-people-save-them) still differ in silence. |

Other models checked the arguments about the overwritten file and the slow rename, which hold, and about the aborted upload, which they partly refuted. They also found `KafkaIT`, `TrialIT`, `BackupIT` and the harness's `Restarts` as strict as before.

**Checks that fell short.**

- Many tests were again written with their fixes, and never seen to fail. Most new integration tests ran two to five times, and not ten.
- No new tester has tried the last mends to repairs, pseudonyms, `restore --moved`, `--tables rewind` and the cap's horizon. Delete markers, `--keys`, PostgreSQL's spellings of keys, Iceberg's rollbacks and Kafka's commit after a hole were not run by one either.
- The arguments about a touched file, a rotated log and a rollback in place have had no independent check. The limits of the design about recording, and that rollback, have no case.
- A repair now withholds deletions from a table that another pipeline once wrote, even if it was emptied since.
- `--keys`, `--tables`, `slot-at` and `token reinstate` are new, for what the system can't know.

**After its last commit,** 4e11834c, `.ci/run` passed once, and CI accepted it. Another model then read the proofs. Those for a rotated log and a rollback in place hold. That for a touched file holds narrowly, as it leaves out the race with an append. That for logs on a narrowing link was refuted.
The opening testers had stopped after 30 to 55 minutes. One failure of `FamilyPlacesTest` and two of the lake's integration tests were put down to concurrent builds, which was not confirmed.

## The fourth landing

**Landed.** Of the bugs that were open, these are mended: a stalled rewind of exactly-once output, the revived secret, `apply` of a lost pipeline, a repair's rounded keys, tombstones and withheld deletions, the trace of an added row, a snapshot's moved row, the subquery of two rows, a top's expiry, `ROW_NUMBER` in `HAVING`, Parquet's nested fields, and `raw`.
Oversized Kafka records, CSV's titles, backlogs of changes, slow requests and the chain on a slow link are mended in part. Most of the testers' finds are mended too.

**Testers,** all models.

| Tester | Finds |
|---|---|
| The core and the promises, on 4e11834c | 3 of class A, each a way to double output without `--republish` |
| SQL and connectors, on 4e11834c | 12, 9 of class A. Three were new since 0.5.0. |
| The operator's tools, and the third landing's last mends | 19 |
| Fixes to the core | 4 of class D, two caused by the fixes |
| Fixes to SQL | 6, five caused by the fixes |
| Fixes to restores and repairs | 7, 6 of class A, four caused by the fixes |
| The mends to SQL and places | 6, four caused by the mends |
| The mends to tables, trials and rewinds | 8, four caused by the mends |
| The release's check of promises | 1 of class A, and a changed exit code |
| The mends of those finds | 6 of class A, four caused by the mends, which were then undone |

That is 73, so the testers have not run dry. The first three worked for an hour. Those of the batches worked for 13 to 27 minutes, and not 30.

**Undone.** Holding large logs back after an abort starved a wide store. Aborting a bounded job's logs made gaps. Finding keys that a table trims deleted other writers' rows.
Renewing through joins slowed a plain job to 900 records a second. A value for an own aggregate of no rows made `upgrade` refuse old scripts. The limit on a Kafka message outlasted the topic's.
Two mends of needless stops, for forks and for archived files, let losses and doubles through. Each of these bugs is open again, and its file has the attempt.

**The release's checks.** None of the long ones ran on the last commit, since mends and undoings went on beside them.

| Check | Commit | Result |
|---|---|---|
| The 204 scripts of this round's bugs | 6ddd33b0 | 202 were right. The overwritten file shows its bug. One could not start Kafka, and was right on f96ffe40. All 204 controls passed. |
| The same, without controls | 4e11834c | 202 were right. `refused-apply-stops-the-pipeline` once saw no output for 20 s from a running pipeline, on an overloaded machine. It passed 52 more runs, and the cause is not known. |
| The 336 scripts of earlier bugs | 6ddd33b0 | 328 were right. Two showed the harm of Kafka's limit, and were right once that was undone. One is the bug of timers. Three fail as in the third landing, since a redirect vouches for no files. One lacked its libraries. `slow-cache-disk-holds-commits` failed among eight scripts on six cores, and passed alone. |
| The check of promises, by an independent model | 83491b3a with seed 61; 9e305b6c and f96ffe40 with 62 | Each of 31 scenarios held once, but only four ran with both seeds. Three of 36 runs failed: for [the exit code](bugs/dry-run-changed-its-exit-code.md), for a `find` that gave the newer of two equal lines, and for a promise that was not exercised. None lost or doubled data. |
| `faults/run --round 0,1,2,3` | 83491b3a | Every promise held, with 88 faults. The other 20 rounds last ran in the second and third landings. |
| The traced round, and `faults/kafka/run faults --brokers 3 --seed 8` | 4e11834c | Both passed. |
| `faults/run pressure` | 83491b3a | **It failed.** Seven scenarios passed, and [the two with a full store](bugs/full-store-misses-two-checks.md) each missed one check. |
| Rolling 0.5.0 forward, back and forward, under faults | 6ddd33b0 | `tables` and `operators-kafka` held. `lakes` failed for files that came back two minutes before the first node left 0.5.0. In `sql-postgres` the output was exact, but the audit ran out of time at epoch 151 of 160, on shared cores where 0.5.0's took as long for 49. Neither was repeated. |
| [The cost of the fixes](cost-of-the-fixes.md) | 4e11834c, 7d98f0b4 and 59ddfcdf | Nexmark takes about a fifth more CPU time. |
| `./reprise demo` in a fresh clone | 6ddd33b0 | It passed. |
| `.ci/run`, on shared cores | b698153d | Two tests failed, and both were wrong: [one of isolation](bugs/isolation-test-pauses-its-nodes.md), and a new one of `RewindIT` in which two files raced for a key. |

`.ci/run` passed on 59ddfcdf, with 24 minutes of tests, and the 41 known cases that it had time for showed their bugs. Later commits change only documents and two comments.
A broken link in a comment had kept the release archive from building. With that mended, the archive from a fresh clone ran the demo and a query outside the checkout. The samples of 0.6.0 are added.

**Checks that fell short.**

- Most new integration tests ran one to five times, and not ten. Many tests of the first batch were never seen to fail.
- No tester tried the mends to registry contexts, pseudonyms, the trace of an added row, `apply` of a lost pipeline, stalled rewinds, racing forks, a copy's note, Java trials or large accumulators. None tried the last two undoings, which restore files that testers had run.
- The fence of a rewind and the new secret after a restore are not in the simulation.
- For several open bugs no fix was tried, among them the worst, a key that several tasks write. Each file says so. Some files also name gaps that were only reasoned about, and have no case.
- Five open bugs come from this round's own fixes: the purged fork's rows, the subquery's stop, slow writes, the slow chain, and trials of old Parquet scripts. So do three needless refusals of forks.
- CSV's titles are still misread in silence under `ignore-parse-errors`.

**Leads.** A plain `upgrade --out` takes no claim, so it may race a fork. With `--capture none`, a second `--apply` was once refused. One `stop` hung for 100 s on an overloaded machine.
