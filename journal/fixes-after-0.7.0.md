# Fixes after 0.7.0

## The first landing

**CI refused it,** for the test that is named under "What went wrong", so it went in with [the second](#the-second-landing). What it lists as open is as it was then.

It ends the worst bugs of 0.7.0, by one rule for each family. No speed work was done, and **no cost was measured on a quiet machine**. All who fixed and tested were models. Each bug has a file in [bugs](bugs).

### What is open

The [known issues](../docs/troubleshooting/known-issues.md) have 47 rows of class A, 5 of B, 22 of C and 40 of D. Some rows hold several bugs, and about a quarter have no case.
The list is far longer than 0.7.0's, since it now has the unstarred bugs, what the journal and the manual had admitted, and the former "limits of the design" under their classes.

**These came from this landing's fixes,** and should go first:

| Class | Bug | Why the fix stayed |
|---|---|---|
| A | A row that moves between two filters is lost if its table is declared twice. A filter in doubt deletes another pipeline's row. | Before, every filtered copy that began late kept deleted rows. |
| A | A hosted job's state is lost at its upgrade if its key is a `Row` made by name with an unset field. | Rows lost their names before. `MadeByName` should remember which names were set. |
| A | At level 7, an unread archive with an old time is passed over. | It lasts only for a roll. `LogArchives.begin` should go by the noted beginning alone. |
| A | At level 8 a change to an object from a stored list or map is kept, so a running program that relied on its loss answers otherwise. | The change was lost before. The changelog has the step. Tying the rule to the plan would spare running pipelines. |
| A | Under a trigger whose text hides that it changes a key, a deletion can miss. | The trials that found some of these filled the database's memory. |
| C | Readers wait for ever for a table's source that never returns `CAUGHT_UP`. | They used to miss the table's rows. |
| C | Plan version 1 stops for good at a long file of repeated changes. | It used to publish older rows. |
| D | `try` can't verify a jar behind an operator that needs state, and took 42 s for 12. | It used to judge a new key on old state. |

Two fixes were undone, as each lost rows: a default idle timeout for a script's followed files, and passing over a CSV header at plan version 1.

**Starred rows that are mended only in part.** Plan version 1 stops at overflows and at files out of order, and keeps its other wrong answers. A renamed S3 object asks under `rotated`, but under `repeats=new` it is only named.
An aborted upload's file is kept in the output's bucket and named, where the plan had the staged part and `reprise answer`. Independent testers accepted both notices, since Reprise can't know and asking would stop healthy pipelines.
A moving script's state still ages while its new owner reads it from a stalled store. A full store still evicts before any commit waits.

### The rules

| Family | Seeded test, and its result without the fix | Where we left the plan |
|---|---|---|
| [Chains and kept tests](chains-that-judge-a-fix.md) | `ChainVerdictsTest`: seeds 1 and 3, and the 400 epochs | `OmittedEvents` and `WideChains` stay, since two earlier cases need the store's events. |
| Hosted functions | `SameAsFlinkTest` on RocksDB: 40 of 42 | One new option, `keyingByAllFields`. The programs are not replayed in a second JVM. |
| Upgrades | `RandomUpgradesTest`: 25 of 44. `RandomEditsTest`'s joins: 11 of 16. | Keys are still only sampled. |
| Held records and pacing | `RestartedStampsModelTest`: 12 of 12 | `Holding.fits` stays. An upgrade's barrier may begin to hold, and the leader then refuses it. |
| Followed files | `RawOperationsTest`: 34 of 150 | `rotated` asks on S3. The standing answers are `replaced=`, `copies=` and `others=`. |
| SQL's deletions and [order](sql-order.md) | `EarlierRowsTest` and `OrderAfterShufflesTest` | Order needed plan version 3. |
| [PostgreSQL's keys](triggered-keys.md) | `RandomSpellingsTest`: four kinds | After a tester's find, a trigger's text is read to see whether it may change a key. |
| Going back | `GoingBackModelTest`: all 7 mishaps | |
| Moves and a full store | Eleven tests in the simulation | The verdicts of sickness are untouched. |

The rules did not shrink the product. Its code gained about 12,500 lines and lost 4,000.

### Scripts that pass only by a refusal, a stop or a question

Of the starred ones, these do:

- **Verdicts:** the three `chain-passes-…`, `kept-test-repeats-a-side-effect` and `try-judges-a-new-key-on-old-state`.
- **Upgrades:** both about held records, `upgrade-erases-a-field-unasked`, `upgrade-to-date-rounds-stored-times`, `upgrade-reverses-a-top-n-over-its-old-state`, `upgraded-join-keeps-its-old-condition` and `one-wrong-zone-drops-the-next-hours`.
- **Hosted functions:** `list-in-state-loses-its-class`, and the three about upgrades.
- **Files:** `log-rotated-during-a-stop-loses-lines`, `batch-that-starts-like-the-last-loses-a-row`, `editors-backup-doubles-a-followed-file`, three of the four about S3's listings, `misspelt-parquet-column-is-null` and `partition-in-another-case-is-null`.
- **Others:** `attached-table-loses-its-changes`, `altered-ignore-excuses-a-later-migration`, `fork-of-a-stuck-pipeline-skips-the-rewind` and `dry-run-repeats-a-side-effect`.

So do these unstarred ones: the tiny chain's heap, both about `GenericType`, an input map's nulls, equal keys, the equal, mirrored and linked logs, the invalidated slot and the generated key.
These were right in 0.7.0, and a chain now refuses or leaves them out: a new edge, a renamed input, a line beyond a gap, and a script's changed join after the first epoch.
The earlier starred scripts all pass, but we did not compare how each passes with how it did on 0.7.0.

### Testers

Three tested 0.7.0 for about 45 minutes each. They found 22 bugs, of which 16 were of class A; the worst was a listed capture with no logs. The check of promises held in 28 of 29 scenarios. The other's `audit` was ended by a signal that nobody owned, and it held when it was run again.

| Batch | Finds | New since 0.7.0 | Mended, wholly or in part |
|---|---|---|---|
| Hosted functions | 9 | 9 | 7 |
| SQL | 8 | 6 | 3, and 2 by undoing |
| Followed files, and Parquet | 10 | 8 | 7 |
| Upgrades and pacing | 4 | 1 | 3 |
| Chains | 6 | 2 | 4 |
| Moves, a full store and leaks | 3 | 0 | 1 |
| State and time | 7 | 5 | 1 |
| PostgreSQL and going back | 3 | 3 | 3 |
| The mends of the first three | 6 | 4 | None |

**Nobody has tested the mends of the last five batches,** nor the two undoings.

Independent checks of changed tests found two that had become less strict, and both are mended. The simulation's nodes had come to accept a barrier twice, and the tests of followed files had all moved to level 8, which hid three bugs at level 7.
Nobody checked the changed tests of chains, upgrades, SQL or PostgreSQL's triggers. Each asserted what its rule now refuses. Five questions of the SQL oracle that expected plan version 1 to wrap are deleted.

### Costs that were seen

Each is one or two runs on an overloaded machine.

- Queries that get plan version 3's ordering take 1.4 to 2.4 times the CPU time, and that includes a plain window into a keyed table.
- A scan of a stored list of changeable objects takes twice the CPU time.
- A hosted input's maps took 1.6 times as long, before arrays were copied in bulk.
- With causes 300 epochs old, `bench/old-causes.py` ended in a kept test for all six kinds. A quiet key's value, map and window took 66, 50 and 77 s, and a busy key's 66, 94 and 148 s.

### What went wrong in the work

- The machine had two to three times more work than cores for an hour. So few new tests ran ten times on busy cores, and some were written with their fixes and never seen to fail. Their bugs' files say so.
- Most fixes landed without Error Prone or other modules' tests. The first whole run had eight failures of tests and one of NullAway.
- `MovesTest.aPartitionsQuietTimeAddsUpOverItsMoves` hung once under load, and that is not explained. It later passed over 500 runs on two crowded cores, some of them stopped by signals, and a reading of its waits found no cause.
- `CorrectionsTest.aFixFlowsThroughAJoinSessionsAndRescalesInTheRecordedOrder` failed in the last whole run, at its assertion of order; the values were right. On busy cores it then failed in 1 of 42 runs of 0.7.0 and in none of 42 of this code. The test is unchanged and can fail again. Its cause is not known, and it is a known issue.
- `PlacementTest`'s bound on seatings [does not hold for every seed](bugs/output-age-is-zero-with-a-fixed-epoch.md).
- The control of `upgraded-store-stays-open.sh` can't set itself up, since it raises a new cluster to level 7, and that is at 8. An independent tester agreed that the script is at fault.
- The moves' changes were put in the simulation first, but the whole of `faults/run` was not run on them. A short run found that the campaign's own upgrade erases a field, which is now refused; it now passes `--keep-state`. After that, one round of upgrades on a directory held, and one on S3 was ended by our own time limit.

## The second landing

It has the round's speed work and the verdicts of sickness, with two lanes on losses and wrong answers. All who fixed and tested were models.

### What is open

The known issues have 33 rows of class A, 5 of B, 20 of C and 34 of D. Of those, 36 have no case, and 19 of these are of class A.
The worst are silent: a row that is lost or left stale where filters divide a keyed table, changes to Java code that `upgrade` only samples, and a script's state that expires while a node is frozen.

**These came from this round's fixes:**

| Class | Bug | Why the fix stayed |
|---|---|---|
| A | If filters divide an `upsert-kafka` topic, a move to plan version 3 with `--keep-state` leaves earlier rows. | It was found at the very end, and has no case yet. |
| C | At plan version 3, a filter stops for `sink.shared` though its input has the row. | The stop names the way on, and the old bug was a silent stale row. |
| C | A Parquet map whose key is not UTF-8 stops an input that does not use it. Plan version 1 stops at a long repeated file. | Both used to give wrong rows. |
| D | `upgrade` is slower with large libraries, and asks after any fix before a key that comes from state. | It used to accept a changed key. |
| D | `try --code` of an unchanged script of 0.7.0 says that a filter's state differs. | That state is what mends the filter. |

### Speed

| Design | What it gave | Target |
|---|---|---|
| [Sources move before the commit](sources-move-before-the-commit.md) | On 30 nodes, moving sources idled 1.0 to 2.2% of the cores, against 17 to 19%. Output was not checked. | Under 3% |
| [Slow machines, and moves that pay](slow-machines.md) | With one of 28 nodes at a twentieth, one noisy run kept 71%, and 40% if that was the leader. With one of eight at a tenth, p99 was 9.8 and 12.6 s. All were before the last changes. | 85%, and 10 s. **Neither is shown.** |
| [Packets, credit and a slow server](packets-on-many-machines.md) | With all the rest, [64 machines](where-the-time-goes.md) went 1.60, 1.08 and 1.39 times as fast as with 0.7.0. Live input waited 23 s at p99 on one build, and 117 s on the last, whose load was higher. | 1.5 times in each pair, and 10 s. **Both are missed.** |
| [Recording](recording-after-0.7.0.md) | It costs 18.2% on parcel-eta and 18.8% on visits, against 16.0 and 19.5%. A pair is uncertain by three points. | Three points less. **Missed.** |

Four nodes on one machine were 6 to 14% slower with the new credit in three noisy pairs, and two nodes at the same moment were within 1.5%. That is not settled. The frame that hurries a link is not in the cluster's simulation.
Short slow spells (K14) are not mended. Quiet timers are still listed in logs, since the risk to verdicts seemed too high for 15 to 60 ns.

### The store's limits

[Handovers wait for their leader](waiting-for-a-leader.md), [each server has a gate](one-gate-for-each-server.md), the store is judged before the nodes, and a full store deletes captures only while commits wait.
Not built: the scenario of 12 nodes and 100 pipelines, a next leader that loads before the old one stops, a judgement of each server by itself, and a limit on verdicts in a minute. The fourth promise (K18 and K19) is untouched, and the fleet has not been run again.

### Testers

Each had 15 to 30 minutes.

| Batch | Finds | From this round's fixes | Mended |
|---|---|---|---|
| The first landing's last mends | 7 | 5 | 7 |
| Moves, credit, slow nodes and handovers | 1 | 1 | 1 |
| Following keys, stored objects and hosted timers | 7 | 6 | 6 |
| SQL, the lake and recording | 5 | 4 | 3 |
| The gate, a full store and a script's clock | 2 | 0 | 1 |
| The mends of keys, trials and triggers | 8 | 4 | 7 |

None found a lost or doubled record, or a torn capture, in the speed work. It was tested on at most four nodes, and not with Kafka.
**Nobody has tested the mends of the second, fourth, fifth and sixth batches,** nor the rule for slow nodes among 16 or more on real processes.

They also read the changed tests. The Flink scenario of `faults/promises` had been eased, and is as it was again, though we have not run it. `GeneratedChangesTest` and `NarrowChainTest` had lost strictness in the first landing, and have it back.
Still less strict: nothing shows that a store which stays too full records again, and the models of `EarlierRowsTest` and `UpsertOutputsTest` now set `sink.shared`.
Nobody checked the changes to `RunningClockTest`, `ForeignFilesTest`, and the slow move in `TaskMovesTest`.

### Checks

- `faults/run` was not run whole. Its rounds 1 to 4 held every promise at 070a193b7, with 88 faults and 784 moves.
- In round 5, at f647076cf, a paused node ended by itself. The shell that had started the campaign in the background ended in that second, and the kernel then sends a stopped process `SIGHUP` and `SIGCONT`. We showed that with two small programs. It may explain earlier signals that nobody owned, too. **Start a campaign with `setsid`.**
- Of the 85 scripts that are starred or are about limits and moves, 83 are right at f647076cf. The others are known issues: a command that gives up on a living cluster, and the threads of moved tasks. We did not run their controls.
- `faults/run pressure` and `faults/promises` were not run.

These came after the landing's last commit, 62d17bc3f:

- Rounds 5, 9, 10 and 11 of `faults/run` held, and all 100 guards passed.
- `bench/slow.py` on 24 nodes kept 89 and 67% of its speed, and a third run reached our time limit. Release 0.7.0 kept 32, 26 and 48%. The node was left only after 16 to 18 s, so the gate of 85% is missed.
- With a kill and slow spells, p99 was 9.1, 4.9 and 9.3 s on three records, in one run of 80 s each.
- Nine of the suite's eleven pipelines took 0.6% more CPU together, and visits took 5.9% more. On an overloaded machine the join failed on both commits and topn once on ours, which is not explained.
- In `bench/disturb.py`, output was fresh 21.3 and 5.6 s after a kill, against 6.6 s in one run of 0.7.0.

### What went wrong in the work

- **One option was added,** `sink.shared`. A tester agreed that Reprise can't know its answer, but showed one case in which it asks needlessly. Three cases of filters pass only with it. Delta tables, tar archives, Parquet text that is not UTF-8, Iceberg's legacy lists and lookups of nested keys are mended by refusals.
- The product gained about 7,500 lines and lost 1,100. The manual has 79,000 words, and should have 74,000.
- [Following keys](following-keys.md) needed two rounds of mends, and each round's tester found more. Expect a third.
- The hang of `MovesTest` did not come again in over 400 runs under load, and is not explained.
- Two tests of the simulation hold only for some seeds, so a change that shifts its draws can fail them. `PlacementTest.aPipelineWhoseLoadSwingsDoesNotKeepMoving` fails for 1 seed in 24. `AdaptingTest.keyedTasksStayOnASlowNodeIfTheirHeirsHaveNoRoom` failed for 16 in 20, before the policy of moves was changed. Each is deterministic at its own seed.
- Tests that were never seen to fail: those of the gate and the upload queue, `FirstBacklogTest`, `MendedFileTest`, and those that their bugs' files name. The new cases of `KeptLinesIT` and `ForeignTablesIT` did not run ten times.
- Notes that one lane left for another went unread, since no brief had named the place.

## The third landing

It has the bugs at the system's limits, the fleet on separate machines, and then the rest, worst first. All who fixed and tested were models. **No fix's cost was timed.**

### What is open

The known issues have 21 rows of class A, 3 of B, 17 of C and 31 of D. Fourteen have no case, and two of those are of class A. The worst that needs no fault is the first row below.

**These came from this round's fixes,** and should go first:

| Class | Bug | Why the fix stayed |
|---|---|---|
| A | At plan version 3, two `INSERT`s that give one key at once can leave the older row. | Without their one operator, a row that moves between filters is lost. It was found late, and mended only where no update can take a row out. |
| C | Avro files with large blocks are read five times as slowly, if a task takes several in turn. | They used to fill the heap. |
| D | A notice of skipped offsets hides another input's problem. | The skip used to be silent. |
| D | Slow reads starve heavy logs. An idle pipeline with short epochs starved its neighbours' too, which [was then mended](bugs/idle-short-epochs-starve-neighbours-logs.md). | The same window keeps the brief's fourth promise, and gaps are allowed where delays are not. |
| D | `upgrade` asks after some added fields and constants, and after any fix before a key that comes from state. | It used to accept changed keys. |
| D | A finished pipeline bars a new one that filters into its table. | Letting it through would bring back the lost row. It has no case. |

Two fixes were undone: failing an event that changes an object after putting it in state, and refusing a fix on a chain with no store where code seems to differ upstream. Each refused ordinary programs.

These are mended only by a refusal or a stop: two pipelines that divide a keyed table, `USING` over text and a number, the first edit of a script of 0.7.0, three more wrong answers of old plan versions, and a log that goes behind one that is still being read.

### The limits

| What | Result |
|---|---|
| [100 pipelines on 12 nodes](a-crowd-with-one-bad-server.md), with one bad server | Every gate is met for an ordinary server. For the one that holds the cluster's secret and address, **`status` lists nothing and seven pipelines restarted.** |
| [400 pipelines on 60 machines](the-fleet-at-its-limits.md) | All output was right, and the widest kept up. **One and then two restarts had no fault,** where the gate is none. |
| 4,000 pipelines on 240 nodes, with a slow server | Nothing restarted, and `status` took 4 to 7 s. The machines had twice the cores of 0.7.0's run. |
| The fourth promise (K18 and K19) | Both cases are right. Output pauses for about 1 s when the link narrows, where it paused for 3.3 s. It still assumes a least rate of the link, and a tester found that argument sound. |
| `faults/run pressure`, without the crowd | **It passed whole twice, and not three times,** on the first two commits of that work. Before those, a start missed `throttled` and `no_room` while a build shared its cores, and was begun again. That cause is likely, and not shown. |

The live run on 64 machines that waited 117 s was not repeated. Twelve of its handovers came from each leader looking slow because it led, which is mended. K13 and K14 are open.

### Testers

| Part or batch | Finds | Of class A | From this round's fixes | Mended |
|---|---|---|---|---|
| The core, and the check of promises | 1 | 0 | 1 | 1 |
| SQL and connectors | 7 | 4 | 3 | 7 |
| The operator's tools and replay | 11 | 8 | 6 | 11 |
| Keys, divided tables, clocks, roles and going back | 6 | 2 | 6 | 3, and 1 in part |
| Followed files, uploads and exits | 3 | 1 | 3 | 2 |
| Connectors and leaders | 6 | 1 | 6 | 3, and 1 in part |
| SQL's second batch, state and pseudonyms | 2 | 1 | 2 | 2 |
| [The fleet, pushed further](the-fleet-at-its-limits.md#an-independent-push) | 3 | 0 | Not known | None |

**Nobody has tested the mends of the last four batches,** nor those of the console.

They read the changed tests too. `UploadScheduleTest` was eased: six of its rows are back as expected failures, and two tests keep quicker reads. `RotatedLogTest` now runs without descriptors, and `EarlierRowsTest` is partly weaker. In `faults/promises`, the last record leaps by nine minutes and not an hour, and the market allows future times.

They found these arguments sound: lines that are deleted while no task holds their log, a batch that overwrites a file, the clocks between partitions, and the least rate. So are those about a long transaction's epoch, `VACUUM FULL` and quiet partitions. The order of timers' rows among tasks, the logs of a killed node and an expired pipeline's slot can be mended and are not. The arguments about a wrong zone, windows over a followed folder, uncut times and `@JsonFormat` show less than they claim. Nobody checked those about C11, C24 and K82.

### Checks

- The check of promises ran with seed 77031 at 62d17bc3f, on saturated cores. **Only 36 of 45 scenarios finished,** and 32 held. `endings` showed a regression that is mended, and `large-state` a race in the harness. `handovers` had a restart after a new node fell silent, probably for want of cores. `overload` had a restart for slow records 10 s after a move. Neither is explained. Going back, backups, Flink, deploying and most operators' scenarios did not run.
- Of the 564 earlier scripts, 559 are right at 83f3c4855, four of them once Prometheus was installed. Four fail as they do on 0.7.0. `quiet-epoch-holds-a-closed-window.sh` can't set itself up, since its two files are equal and the input now asks; it is right if they differ.
- Rounds 1 to 4 of `faults/run` held every promise at a8cdd938b, with 88 faults and 678 moves.
- `faults/rolling/run` no longer built, since its patch used a frame that the speed work had taken. With another, a tester saw all 15 checks hold at 62d17bc3f.

These came after the landing's last commit, a617d6980:

- Of the 147 scripts of 0.7.0's open bugs, 143 are right. The others are known issues: the threads of moved tasks, a join on the key, windows over a followed folder, and the new `restore` on old nodes. Of their controls, 146 are right, and that of `upgraded-store-stays-open.sh` can't set itself up.
- Rounds 5 to 7 of `faults/run` held.
- `faults/run pressure crowd` passes with seed 1 and fails with seed 4.

### What went wrong in the work

- The first whole run of the tests had seven failures, and later commits added one. Each lane had run its own module's tests, and not those of the modules above it.
- Several lanes ran their new tests ten times only after landing, or fewer times. Tests that were never seen to fail include those of the console in a browser, of `ServerCheck` and of the access log.
- `WakingBehindAStepTest` saw one late record in about 130 runs with moves, and none in 360 once both readers were on one node. [The test's own signal was at fault.](bugs/waking-test-outran-the-network.md)
- Nobody checked these changed tests: the simulation's `World`, `Orders` and `FleetScaleTest`, `BehindIT`, `ScriptKeysTest`, `RunningClockTest` and `MovedFilesTest`. Bounds in `AdaptingTest`, `HeirsTest`, `PlacementTest` and `KeepingUpTest` are still looser than in 0.6.0.
- One option was added, `apply --keep-state`, since `apply` could not answer what `upgrade` asks.
- Two earlier scripts, `brokers/*-overtakes-waiting-epochs.sh`, need a record that is too large to commit. That now fails before the commit, so they probably can't set themselves up.
- The manual is still over its 74,000 words.
- These failed once and are not explained: `FeedModelTest` with 60 seeds, at a question that it did not expect, and `MovedFilesTest`, which now waits for a tick of the clock.
- The cases of K18 and K19 on real processes were deleted with their fix, which left only tests in the simulation.
- Two guarantees are weaker than in 0.7.0. The fourth promise assumes a least rate of the link, and a narrow chain needs the store for lines behind a fix upstream.
- Two bugs left the list with less than a fix. `purge` only names backups and `reprise_refused`, and what a function adds to a total is now called allowed.
- Four thresholds were added: `status` waits 1 s for keys and 2 s for a server, recording resumes once ten epochs fit, the access log keeps 400 days, and the logs' window rests on the least rate.

## The fourth landing

It has the last fixes, and the checks of release 0.8.0. All who fixed and tested were models.

### What is open

The known issues have 27 rows of class A, 3 of B, 15 of C and 33 of D. Ten have no case, and two of those are of class A. The list of class A grew, since testers found bugs that 0.7.0 has too, and a reviewer rejected the arguments for two caveats.
The worst needs no fault: a backlog that is merged or a little out of order gives far fewer timeouts than live input. One case gives 1 of 400.

**These work on 0.7.0, and no longer do:**

| Class | Bug | Why the fix stayed |
|---|---|---|
| A | Among merged `INSERT`s, a change that is an hour behind in one epoch can leave a stale row. It was found by reading. | Without the merge, rows that move are lost. |
| D | `upgrade` asks after some added fields, constants and `INSERT`s, and after a fix or a parameter before a key that can't be followed. | It used to accept changed keys. |
| D | Slow reads of the store starve heavy logs, as does a busy neighbour with short epochs. Eight cases of `UploadScheduleTest` are expected failures. | [Four other mechanisms](receipts-for-logs.md) each broke the fourth promise. |
| D | A finished pipeline bars the next that filters into its table. | `submit` can't tell that case from one that loses a row. |

### The fixes

| Bug | Result |
|---|---|
| Merged `INSERT`s let an older row win, undid deletions, or were not merged | Mended in three rounds. Two shapes of join still lose a row that moves. |
| A misspelt field deep in a Parquet map | It is refused. |
| A stop at an archive named too few bytes | Mended |
| An idle input cost timeouts after a restart | Mended, but for pipelines with clock timers. The first commit can come 5 s later. |
| A waking record waited while clock timers rang | Mended where 0.7.0 was right |
| The order of timers' rows among tasks | Mended for one operator's timers |
| A record in an `Optional` changed a key unasked | Mended, but for a key that prints its whole record |
| The hung node, the false advice to restore, and the pipeline that `status` left out | Mended. The hang was staged in a test, and the fleet was not run again. |
| Restarts while one server of the store is away | With seed 4 they fell from 7 to 0. `status` still failed in 6 of 27 calls. |
| An idle neighbour starved logs | Mended. Its first record can now wait just after the link narrows. |
| Large Avro blocks, the notice of skipped offsets, a hosted job's parameters, and a slow comparison in SQL | Mended. One Avro file of several large blocks still takes 5 s for 0.7.0's 2. |
| A cancelled pipeline's slot | It is dropped at expiry, if its server is there. |
| An added field made `upgrade` ask | **The fix was [undone](bugs/added-field-or-constant-was-refused.md),** since it let three kinds of changed key through. |

The late record of `WakingBehindAStepTest` was the test's own fault. With a stalled wire it came in 93 of 100 runs, and in none once the test waited for delivery.

### Testers

| Part or batch | Finds | Of class A | From this round's fixes | Mended |
|---|---|---|---|---|
| The core, and 27 runs of the check of promises | 2 | 0 | 2 | 1 |
| SQL and connectors | 7 | 6 | 3 | 5 |
| The operator's tools, the roll, the tutorial and the console | 3 | 1 | 3 | 1, by undoing |
| Upgrades, Avro and the cluster | 5 | 4 | 4 | 5, three by undoing |
| Merged `INSERT`s, Parquet, slots and logs | 4 | 2 | 2 | 4 |
| Idle inputs and timers' rows | 2 | 2 | 2 | 2 |
| The mends of those | 5 | 4 | 3 | 1 |
| The release's check of promises | 2 | 0 | Not known for one | None |

**No new tester has tried the last two mends:** the grace where there are clock timers, and the rule that keeps a dump apart from a change stream. Their finders' scripts are right, and the second's finder ran it.

[A reviewer](independent-checks-of-0.8.0.md) read the changed tests and the arguments. `RunningClockTest` is weaker than it was, and `EarlierRowsTest`, `BehindIT` and `FleetScaleTest` are partly so. Bounds in `AdaptingTest`, `HeirsTest`, `PlacementTest` and `KeepingUpTest` are still looser than in 0.6.0.
That page also lists the rows of classes A to C that have had neither an attempt nor an argument.

### Checks

The code was frozen at cd316a39b. Testers then found two regressions of class A, so it was frozen again at c9bba8d5c, which differs only by their mends. Later commits change only documents, cases and samples.

| Check | Commit | Result |
|---|---|---|
| `faults/promises`, by an independent tester, with seeds 92731 and 92748 | 25 runs at cd316a39b, and 62 at c9bba8d5c | **Of 90 runs, 84 held, 3 failed, and 3 were not reached.** None found lost, doubled or wrong output, through 684 faults. |
| `faults/run --seed 61`, rounds 1 to 4 | cd316a39b | Every promise held, through 88 faults. |
| `faults/kafka/run faults --brokers 3 --seed 47` | c9bba8d5c | It passed. |
| The scripts of 0.7.0's open bugs, and the guards | cd316a39b | 243 of 247 are right. The others are the four known issues of the third landing. |
| A roll from 0.7.0 under load, back, and forward for good, with Java, SQL and hosted pipelines | c9bba8d5c | Output was exact, and the audits were identical. Stores, bundles and kept tests of 0.2.0 to 0.7.0 replay, and backups of 0.5.0 to 0.7.0 open. The script is a tester's, and is not in the project. |
| `faults/rolling/run` | c9bba8d5c | It passed. |
| `scripts/test` in a fresh clone | c9bba8d5c | It passed. One new case of `faults/known` could not set itself up, and is mended. |
| [The suite beside 0.7.0](figures-of-0.8.0.md) | cd316a39b | Each pipeline's median CPU time is within 10% of 0.7.0's. Several of the manual's figures were not timed again, and say so. |

The rest of `faults/run`, its `pressure`, and the release archive were still to end when this was written, and there was not time for all 24 rounds.

The three failures of `faults/promises` had the first seed. [`narrow-link`](bugs/logs-delay-a-commit-on-a-shared-narrow-link.md) and [`cold-operators`](bugs/many-short-logs-find-no-memory.md) show open bugs of class D.
`operators` failed `GETS_ROUND_SOON`, whose 11 s are used up by the documented 9 s of detection and an epoch of 2 s. The tester took that for the check's error, and it is unchanged.
One run of `operators-kafka` failed as its broker started, before any event, and held when it was begun again. The two runs that count as `flink` were of `flink-keeping-state`. `files` now passes `replaced=grown`, so it no longer tests the default.

By that tester's count, these runs check 91 of the 486 promises, and 87 in part. They check nothing of `keep`, `replay --code`, most refusals of upgrades, security, power cuts, clocks, Amazon's S3, the fleet, or most formats and SQL functions.

### What went wrong in the work

- The lead changed the `flink` scenario to expect a refusal that is a known bug. Two checkers called that an easing, so the scenario is as it was, and fails. The changed form is `flink-keeping-state`.
- Most new tests with threads ran ten times on busy cores, but not those of SQL, Parquet, Avro and Kafka. Two new tests of Parquet were never seen to fail, though the testers' scripts were.
- The first samples of 0.8.0 held a folder's name from the machine that made them, and were made again. Those of 0.7.0 hold one, and are never replaced.
- Three stray files had been committed at the root, and are gone.
- A hosted job's `upgrade` prints many lines of SLF4J's warnings before its answer. That has no row.
- The manual has 77,300 words, and should have 74,000.
