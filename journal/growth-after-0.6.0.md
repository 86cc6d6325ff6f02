# Growth after 0.6.0

## The first landing

It ends most of 0.6.0's known losses and wrong answers, by one rule for each family. No speed work was done. The simulations of moves and of uploads were not begun, and [the library for Flink's functions](hosting-flink-functions.md) is only a patch.

### What was open after it

The second landing has the present list. Worst first. The [known issues](../docs/troubleshooting/known-issues.md) describe each.

1. A fork keeps the keys that a sibling sent at least once, unless that sibling followed a folder and so left a note. Release 0.6.0 has that too. The case that a tester wrote is right now, and the rest has none.
2. Three wrong answers were found by reading, and have no case: an upgrade that gives an output its first keys among held records, a deletion under a trigger that makes keys of other columns, and a rotated log's archive that is damaged or oddly named.
3. Under `repeats=new`, a new pipeline reads a renamed S3 object again. That follows from the declaration, but 0.6.0 stopped at a quick rename, and a tester counted it as class A.
4. Scripts that stay at plan version 1 keep the wrong answers that `status` lists, and several kinds can't move to version 2 with their state.
5. Of 30 random scripts with a lifetime that were upgraded from 0.6.0, three still differ from a run without expiry. In 0.6.0 an equal row did not renew a top-N, as its manual said, and it fails the same seeds alone.
6. In a temporal join over a folder, changes with no `ts_ms`, or with the same one, still go by the names of their files.
7. `SUM(n) * 100` stops at a passing overflow. Slow timers still hold an epoch in scripts and before keyed outputs, and results that hold a calendar still take quadratic time.

### The rules

| Family | Decision | Deleted | Kept for what is stored | Model test, and its result on the old code |
|---|---|---|---|---|
| A key that several tasks write | [Reading positions](reading-positions.md) | `RespeltEpoch`, `RowOrigins` | Nothing | `SharedKeysModelTest`: 7 of 8 seeds fail |
| Respelt keys | [Spellings](spellings.md) | `mergesSpellings`, `mayRespellKeys`, both `KeySpellings`, `OutputKey.folded` | `keyHashes`, behind an adapter | `RandomSpellingsTest`: 13 of 20 fail |
| Going back | [One committed epoch](going-back.md) | `OpenRewind`, `InheritedEpochs`, `KeyedPlace.Undoing`, `TableRewind.run`, `Upgrader.stepBack` | The settling of 0.6.0's notes at the raise | `GoingBackModelTest`: 7 of 8 fail. The simulation's scenario does not compile there. |
| SQL's expiry | [Deadlines travel with rows](sql-expiry.md) | `DistinctRepeats`, `DistinctSides`, both `resends`, the weight of 0, the second flows | A join's old lists, and keys with only a timer | `RandomExpiryTest`: 17 of 38 fail |
| Changes in folders, and temporal joins | [Times in a temporal join](times-in-a-temporal-join.md) | `prevailing`, `follows`, `precedes`, `lacks_start` | `FolderChanges.takeFrom060` | `FolderChangesModelTest`: 7 of 7 fail. `TemporalJoinsModelTest`: 5 of 5. |
| SQL's values | [Plan versions](plan-versions.md) | `CsvMender.FIGURE`, `givesValue`, the exemption in `textColumnsBeyond` | `OverflowGuard.SILENT`, for plan version 1 | `OverflowsTest`: 15 of 16 fail |
| Followed files | A file in doubt waits and asks | `SlowRenames`, the wait of 5 s, `Arrivals.mayHaveGrown` | `Feed.EITHER`, for a stored `repeats=new` | `FeedModelTest`: 16 of 24 fail. Its logs were not run there. |
| Broadcast tables | Readers' inputs wait | Nothing | `Rule.TABLE_WAIT` | `TableWaitTest`: 11 of 14 fail with the rule off |
| Timers that hold an epoch | [Records are held over a barrier](records-held-over-a-barrier.md) | Nothing | `Rule.HELD_RECORDS` | `HeldRecordsModelTest` does not compile there |
| The tools | Replays are [confined](bugs/replays-repeat-side-effects.md), bundles get [other seeds](bugs/a-keys-bundle-reveals-other-uuids.md), and [files are closed](bugs/any-user-reads-a-store.md) | Nothing | Nothing | None |

The rules did not shrink the product. Its code gained about 16,200 lines and lost 4,700, and its tests gained 7,500 and lost 300. `Upgrader` went from 894 lines to 182, beside five new classes. The manual has about 93,000 words, as before.

The models for shared keys, going back and held records were written after their rules, and going back was not put in the simulation first.

**Cases that pass by a stop, a refusal or a question.** These are rows 2, 7, 8, 10, 17, 19, 21 and 22 of 0.6.0's known issues, the overflow, the second migration, and three of `ChangeStreamsTest`'s histories. The plan prescribes each.
Five stops are new and were not prescribed: a CSV header with its columns in other places, a deletion that a trigger's trial can't place, change capture through a pooler that shares sessions, a rotated log's archive with unread lines, and a temporal join whose folder gives a deletion out of order. Held records add refusals of their own to `upgrade`, `try` and `repair`.
The cases of a rotated log's late line and of a touched file pass only with `repeats=rotated`, so they were closed by the prescribed break. With `repeats=new` a new pipeline names the file or asks.

**Where we left the report.**

- A deletion in a temporal join is dated by an operator, and not by `SourceTask`, since a bundle of some lines would replay differently.
- A row still waits if a version of exactly its time could come. Flink releases it, but the result would then depend on the merge.
- A user's aggregate of no rows, the order of `part-9` and `part-10`, and most of the temporal join's fixes need plan version 2.
- A backlog's replaced column is compared by casting both ways, since no stored script tells its input its types.

### Testers

All were models that had not written the code. Each had about 30 minutes, and then mended its own finds. **Nobody has tested those mends.**

| Family | Finds | Of class A | Mended |
|---|---|---|---|
| The core and the tools | 8 | 2 | All but a part of one |
| Followed files | 5 | 2 | 3 |
| SQL's values | 6 | 3 | All |
| Expiry and change streams | 6 | 3 | 5, and one by a stop |
| Shared keys and PostgreSQL | 7 | 2 | 5 |
| Going back | 7 | 5 | 6, and one in part |
| Held records, for 20 minutes | 2 | 2 | Both |

Most finds were caused by this landing's own fixes, as in the last round. The tester of files also checked the arguments for [the aborted upload and the oversized record](limits-of-the-design.md), which hold.

Two of that tester's mends were left out, and are in `paths`. One stops a feed with `repeats=new` at a quick rename on S3. It also stopped feeds that kept to their declaration, and needed a weaker model test. The other names a held input in `status`, and its test did not work.

One commit switched `-Werror` off by mistake, for about an hour. The first whole run of the tests therefore passed seven warnings. It is on again.

### Runs

| Check | Commit | Result |
|---|---|---|
| `bugs/run answers stalls`, with and without `CONTROL=1` | e33f10c3c | 22 of 22, both ways |
| `bugs/run starred` | e33f10c3c | 76 of 76 |
| 0.6.0's known issues of classes A and C | e33f10c3c | All are right but rows 15, 18 and 24. |
| `bugs/run earlier`, stopped after 419 of 540 | 02e36e5b | Nine were not right. Four lacked Prometheus. Five fail on 0.6.0 too, and two of those have been mended since. |
| `everyday/repair-borrows-what-try-refuses.sh` | e33f10c3c | It can't set itself up, since its fix writes a file during `repair`. A copy with `--allow-io` is right. No independent model has checked that. |
| `faults/run --round 0,1 --no-trace` | cb66354b8 | Every promise held, with 44 faults. The other 22 rounds and the traced one were not run. |
| `bench/run --nodes 3 --store minio --kill-after 5s --epoch 2s --audit --scans 20000000 --cores 6` | 16ee27e89 | The output was right, the audit identical, and there was no gap. |
| `faults/rolling/run` | 16ee27e89 | Every promise held. It rolls to a patched later release, and not from 0.6.0. |
| `.ci/run`, on eight cores for its first half | 340816af | Three tests failed, and each was mended. `try` threw on a keyed table, a witness asked a large map for its keys, and the oracle expected uncut times. |
| Every unit test, Error Prone and NullAway | d7b9210ef | All passed. |

Pipelines and scripts of 0.6.0 were carried on and upgraded on real nodes for every family, once each.

### Checks that fell short

- Most new tests with threads or processes were run one to nine times, and not ten.
- Many single tests were written with their fixes, and never seen to fail.
- Most of the existing tests that were replaced were reviewed by a tester. Those of going back, `AuthenticationTest`, `SideEffectsIT` and the last replacement in `PostgresSinkTest` were not.
- `faults/run pressure`, Kafka's faults and the check of promises were not run. The simulation has no broadcast tables, so it does not cover their waits.
- No cost was timed on a quiet machine. Rough figures are in each decision's file: 6 to 15% more CPU for an output whose keys several tasks may write, 8% for a join with a lifetime, and 1.4 times for a `citext` key.
- `duplicates` lists 95 pairs, led by the copying constructors of `TaskSnapshot` and `Run`. None was mended.

## The second landing

Tasks now [move within an attempt](moves-within-an-attempt.md), and [small steps](balancing-by-small-steps.md) even out the nodes. That meets the gate for a kill in uneven weather. Large state and speed gained, and met few of their gates. No cluster was used.

### What is open

Worst first. None of these has a script in `faults/known` yet, but for the last.

1. **After moves, `try` can say "diverged" for unchanged code.** It takes a window with `spreading` and an idle input. `MovedOnTest` with `-Dmoves=2` showed it in 3 of 90 cases, and one run of 40 moves on real nodes did not. No line or correction was wrong.
   The cause is not known. A leaving task may say that it is awake at its barrier, while its snapshot says that it is idle.
2. Found by reading, and of class A: changes with one `ts_ms` ignore finer times and other databases' positions; an oddly named archive that can't be expanded hides behind a file with its log's time; and going back misses three rare kinds of at-least-once writer.
3. A full store may never free the older runs that a snapshot keeps for captures. That is reasoned, and was not tried.
4. Slow spells of about 4 s make moves cost more than they gain. In one run on six nodes of one core, nothing moved for 20 s after a kill, and p99 was 23 s. That is not explained.
5. A tester's exactly-once Kafka pipeline had a p99 of 10.6 s for a freshness of 10 s, on shared cores. Nobody has compared that with 0.6.0, so lingering may be to blame.
6. One of a tester's 14 outputs with long collections differed from 0.6.0's, and its files were deleted before anyone had compared them. Its operator kept the previous state object in a static map, which `submit` warns of, and printed a `Set<Enum>` and a `Map<Short, Set<String>>` with Jackson.
   It may be a wrong answer of the encoded collections. Run each half by itself against 0.6.0.
7. `SUM(n) * 100`, slow timers and calendars are as they were.

The four wrong answers that the first landing left were mended before speed work began, but for the remains in item 2. A fifth, in the order of changes in a folder, proved to be a bug during that work, and its fix landed seven minutes after speed work had been allowed.
Those remains, and items 1 and 6, should come before any more speed work.

### Uneven machines

`bench/weather.py` ran on a quiet machine with 32 cores, with 0.6.0 and the new code in turn. All output of the finished runs was right.

| Wait for output at p99, in seconds | 0.6.0 | New | Gate |
|---|---|---|---|
| `start=0 seconds=180 load=0.7 kill=40 settle=20`, at c42321776 | 41.9, 65.4, 73.4 | 8.8, 8.1, 4.4 | 15 |
| `start=600 seconds=180 load=0.7 settle=20`, at e7772949d | None finished | 5.4, 5.8, and one did not finish | 10 |

The second row proves little. It had an earlier policy, and the script's guard stopped four of its six runs, most likely for the disk, which has more room now. Its count of moves looked for the wrong words in the log.
With the kill, the new code made 26 to 29 moves and fetched 30 to 32 GB, where 0.6.0 fetched 4 to 5. The peaks were 7.9, 10.4 and 11.2 million events a second for 0.6.0, and 9.9, 9.7 and 9.4 for the new code.

The other figures are single runs on a busy machine.

| Gate | Result |
|---|---|
| A move holds others up for at most a commit, or at best 0.2 s | 0.22 s at the median and 0.34 s at worst, in `bench/moves.py` |
| A returning node has work in 3 s | 0.9 to 1.2 s, with small state |
| 40 small pipelines have output within 6 s of a kill | Missed once in three: 2.6, 6.9 and 2.6 s in `bench/crowd.py`, with Kafka. The compiler is the largest user of the cores then. An earlier run gave 11.6 s when a second node had just been stopped by a stray signal. |
| Moves in `faults/run` | Four rounds with 47 faults and 825 moves held every promise. The whole of it was not run. |
| Moves die down in calm, and cost under 3% | Shown only in the model |
| `disturb.py own_cores=1`, the failure detectors' rewrite, and separate machines | Not done |

Epochs grow while a live input is behind, and are then up to half of the wait. That is the next thing to change.

### Large state

These are single runs on a busy machine. [State past the disk](state-past-the-disk.md), [what captures keep](what-captures-keep.md) and [alarms and sweeps](alarms-and-sweeps.md) have the methods.

| Gate | Result |
|---|---|
| Dedupe keeps half its speed at twice the disk | Missed: 45%, where 0.6.0 kept 2% just past it |
| Parcels and the join reach half of their roofline | Missed: 2,000 and 1,560 reads a second, of 6,900 |
| Room, and the warning | Indexes are off the heap. The fit for 150 GB is only computed, and nobody has seen the warning on a live cluster. |
| Fresh in 10 s | Missed: 12.8 s after a kill, and 11.1 s after a rescale. The script's new measure of a join has never run. |
| A third of Flink's CPU | Not run at full size. SQL's dedupe fell from 31.5 to 11.3 µs at a small size, where Flink took 21.0. |
| `try` and `audit` of two epochs in 15 s | Missed: 46 and 33 s for 970,000 events over 3.4 GB, where the report had over 100 s |
| Captures keep half | Missed: 77 to 91%, and 108% in a short run |
| The manifest of 10 TB | Met, apart from listings: 0.1, 0.04 and 3.5 MB |
| The bill | Missed: 12 objects by count, and 41% of the bytes |

**Trials and audits** now copy a run once its reads have taken as long as a download would. A fixed rule by the state's size, which audits had, can't follow the keys. But keys that are spread by hash touch every run, so both commands still fetched the whole state.
A batch has too few keys to overlap its reads, so the next step is to gather keys from the log ahead of the replay. Before captures kept unmerged layers, `try` took 32 s for 654,000 events and `trace` 10 s. Afterwards `trace` took 21 s, in one noisy run each.

**Keeping unmerged layers for captures may not be worth it.** It saves 9 to 23% of their bytes, and costs five times the layers, larger forks, and item 3 above. It has not been tested through faults by anyone but its author. Measure it on a quiet machine, and then keep it or take it out.

### Speed

| Gate | Result, in single runs on a busy machine |
|---|---|
| exams at 1.1 times Flink | Missed: 0.89, from 0.4, with proofs that were then taken out |
| topn at 1.1 | Missed, with no gain. Free maps would give 0.8. |
| live.py at 1.15, 1.3 and 1.7 | 1.21, 1.25 and 1.71 |
| Half of Flink's CPU when live | 0.48 to 0.59, in runs that were much warm-up |
| Recording at 10% | Missed. No pairs were timed at full size, and batches are not yet logged as they came. |
| Nexmark | Not timed |

`bench/side-by-side --scale 0.35` ran three rounds on a quiet machine, with all of Reprise's output checked. Each cell is Flink's CPU time over that of Reprise, recording everything. The new code was 09ab47b12, which still had the proofs.
The runs lasted 6 to 55 s and not a minute, and royalties' are so short that Flink is mostly warming up. Flink's join failed once.

| Pipeline | 0.6.0 | New |
|---|---|---|
| parcel-eta | 2.52, 1.57, 2.49 | 2.02, 2.59, 2.08 |
| order-ledger | 1.05, 1.62, 1.28 | 1.51, 1.15, 1.53 |
| visits | 2.54, 1.82, 2.25 | 2.15, 2.68, 2.34 |
| enrich | 1.16, 2.28, 1.68 | 2.09, 1.46, 1.82 |
| join | 2.03, none, 1.80 | 1.84, 2.17, 1.68 |
| topn | 0.51, 0.72, 0.56 | 0.75, 0.48, 0.65 |
| exams | 0.46, 0.39, 0.53 | 0.71, 1.24, 0.71 |
| traces | 0.37, 0.56, 0.42 | 0.92, 0.63, 1.09 |
| royalties | 0.38, 0.36, 0.39 | 0.61, 0.72, 0.81 |
| The geometric mean, whose gate is 2.5 | 0.93, none, 1.00 | 1.25, 1.24, 1.28 |

Only the last three pipelines gained clearly, each by about half of its CPU time. The order of a round's two runs seems to move a ratio by up to a third.

A model that had not read the engine wrote traces and royalties. They have been timed, and nobody else has read or profiled them. On 0.6.0, royalties took 185 µs an event in a short run, and Flink 13.7 in a longer one.
That made us guess at large collections in a key's value, which [now stay encoded](classes-with-collections.md). Flink's twin of the join now aligns its watermarks, and its heaps are smaller, so its figures can't be set beside older ones.

### Testers

All were models that had not written the code. Each had about 25 minutes, and not 30. Nobody has tested their mends.

| Batch | Finds |
|---|---|
| Moves, with PostgreSQL, Iceberg, Kafka, tables and bounded jobs, but no S3 store | Item 1 above |
| Codecs | [The proofs were unsound](bugs/key-is-mistaken-for-one-that-only-reads.md), and were taken out. |
| The state store, expiry and joins | None. One large join past the disk did not finish in time. |
| Live input, and the fixes | A loss and a needless stop in rotated logs, both mended, and items 2 and 5 above |
| Retention | Not tested on real nodes. The simulation's one torn capture was [its own model's fault](bugs/simulated-merge-outlives-its-task.md), which no second model has checked. |

The patch for maps in values gave [wrong totals](bugs/total-merged-in-place-is-lost.md) on main for about 14 minutes. `SamplesTest` would have shown it, had it been run first.

### Checks that fell short

- Most new tests were never seen to fail, and several with threads or processes ran fewer than ten times. `MovingTasksIT` ran three times.
- Nobody has reviewed the tests that were replaced or weakened. Three now count changes of the nodes in place of moves. The others are three cases of `AdaptingTest`, one each of `PlacementTest`, `KeepingUpTest`, `KeysAheadTest` and `SlowRecordsTest`, and `CompactionPolicyTest`.
  The simulation's `Ledger` and the harness's `Pins` pin only the runs that captures read. A case of `FuzzTest` went with the code that it tested.
- `bugs/run`, `faults/run pressure` and the check of promises were not run.
- The first whole run of the tests, at 7f048df3c, failed nine jobs: six for warnings, and the others for names, a cycle, a stale page, a race in deleting a temporary folder, and the simulation's model. Each was mended. The race has no test of its own.
- The second whole run, at 836686b06, failed on a warning in a test and on [a flush's leftover runs](bugs/flush-cut-short-leaves-its-runs.md). Both were mended, and only the affected modules were run again. That test then passed 150 times on two busy cores.
- The product's code gained about 15,300 lines and lost 2,700. The manual has grown to about 96,600 words.

## The third landing

It adds hosted Flink functions, `sendTo`, old causes and hot keys, rewrites the uploads and the failure detector, and cuts the manual by a quarter. It also has the three runs on [separate machines](separate-machines-after-0.6.0.md).
The weather gates are met on one machine. Most gates of speed, recovery and width are missed, so no issue is closed.

The second landing's wrong answers were mended before speed work began. Its item 6 did not recur, and the likeliest cause is a `HashSet` of enums, whose order differs between two runs of 0.6.0 too.

### What is open

Worst first. The [known issues](../docs/troubleshooting/known-issues.md) have them all, and most of the new ones have no script in `faults/known`.

1. Three runs failed for reasons that are not settled.
   - `faults/run`, in round 7 of seed 1: a kill cost three gaps, where two are promised. It came five seconds after the leader had been cut off from the store. The new uploads may catch up too slowly.
   - `faults/run`, in round 3: the round ended before its last checks. A controller that had been isolated gave up two nodes a second after the healing, and the harness's `drain --undo` of one seems to have been refused. That may be the harness's race, or the new failure detector's fault.
   - The suite's join failed once on Reprise, and only the first line of its message was kept. Flink's join failed twice, in its Kafka source. Three more runs with that seed were right.
2. `upgrade` misses a renamed class in a hosted function's state, and the next event crashes. Hosted state also loses shared references, which Flink's heap keeps.
3. `keep` can't verify a fix such as `SUM(v)` to `SUM(ABS(v))`. A default chain can lack an old ignored update, or stop at a gap, and its fix then replays as identical with a note.
4. With epochs under 2 s, a link that narrows twentyfold can delay records by 4 s. That is an exception to the fourth promise. We took it because such pipelines otherwise lost three quarters of their logs on a healthy store.
   With 2 s epochs and writes of 300 ms, captures fall behind where 0.6.0's did not.
5. A slow node was exchanged for a spare in only three of six tries.
6. A CSV title, `SUM(n) * 100`, slow timers and calendars are as they were.

### Gates

The weather's figures and the suite's are from a quiet machine. The others are single runs on busy cores, unless their entries say otherwise.

| Area | Met | Missed, or not shown |
|---|---|---|
| [Uneven machines](balancing-by-small-steps.md#at-full-size) | `start=600 load=0.7`: 3.6, 3.6 and 3.8 s. Once each: `load=0.8` at 6.0 s, no moves in calm, and a peak 1.9% lower. | A kill took 4.6 to 9.7 s, for 4, and a silence 9.4 to 12.6 s, for 7. Forty pipelines took 3.4 to 6.0 s. None of those had its output checked. |
| Separate machines | 50 GB a worker was right through a power loss, and a line replayed. | Eight workers: 44 s at 9.8 million a second, and 5.5 s at 6.9 million. Fresh after 22 and 52 s, for 20 and 25. Each of 32 kept 60%, for 80. |
| [Large state](state-past-the-disk.md) | Dedupe keeps 60% at twice the disk. Parcels reach 4,200 of 6,900 reads. The CPU beside Flink is below. | The join reaches 2,400 reads. `try` and `audit` take 19 and 21 s. Recovery took over 30 s. Captures keep what 0.6.0's did, since unmerged layers were taken out. The bill is unchanged. |
| Speed | | The suite is below. Recording's pairs were not timed, and nothing made it cheaper. Of six Nexmark queries, three are at 1.3 to 1.5. |
| [Flink's functions](hosting-flink-functions.md) | The differential tests, six public jobs through a kill, `sendTo` through faults, and the guide from the archive. Four of those jobs ran without some parts. | Hosting costs 2% on topn, 20% on enrich and 95% on visits, for 15. `trace` names no line of the user's code. The public tutorials were not run again. |
| Incidents | Five of six kinds of cause, 20,000 epochs back, took 38 to 48 s. The browser tests pass. | A busy window took 96 s at 1,000 epochs, and `repair --apply` 229 s. Of a tester's seven causes, three were kept with default options. |
| [Uploads](upload-budget.md) and the manual | About 74,200 words. A reader's 15 answers agreed with the product once two sentences were mended. Three of the links' four cases are right. | The constants went from 101 to about 70, for a third. The distant chain, one scenario of `faults/run pressure`, and `bench` without `faults`. |

`bench/side-by-side --scale 0.35` ran three rounds at 0cc4cfeb, whose hosts were busy in four of the six runs. Each cell is Flink's CPU time over that of Reprise, recording everything. The runs lasted 6 to 74 s. The last three pipelines are no longer held out, since they have been profiled.

| Pipeline | 0.6.0 | New |
|---|---|---|
| parcel-eta | 1.94, 2.23, 1.62 | 2.04, 1.93, 2.45 |
| order-ledger | 1.26, 1.48, 1.83 | 1.61, 1.76, 1.15 |
| visits | 2.60, 2.50, 1.81 | 2.29, 2.12, 2.63 |
| enrich | 1.61, 1.67, 2.25 | 1.93, 2.52, 1.62 |
| join | 1.72, 2.05, none | None, none, 2.22 |
| topn | 0.60, 0.66, 0.81 | 0.69, 0.75, 0.54 |
| exams | 0.42, 0.49, 0.40 | 0.87, 0.91, 0.90 |
| traces | 0.53, 0.53, 0.65 | 1.04, 1.27, 0.80 |
| royalties | 0.43, 0.43, 0.43 | 0.98, 0.75, 0.55 |
| The geometric mean, whose gate is 2.5 | 1.00, 1.08, none | None, none, 1.21 |

That is no clear gain over the second landing. The later mends to windows' totals were not timed, and may have cost some of it.

`bench/large/compare.py retention=2s` ran at full size on a quiet machine, at 0cc4cfeb, for two rounds and not three. Both engines ran at once, on their own cores, and all output was right.

| Flink's CPU time over that of Reprise, whose gate is 3 | dedupe | sql | parcels | join | windows |
|---|---|---|---|---|---|
| The two rounds | 3.09, 3.76 | **2.997**, 3.57 | 3.09, 3.56 | 6.43, 6.60 | 5.60, 5.21 |

### Testers

All were models that had not written the code, and each had about 30 minutes. Nobody has tested their mends.

| Batch | Finds |
|---|---|
| Hosted functions, `sendTo` and SQL's keys | Three wrong answers and a crash, all mended |
| Encoded collections | Five wrong answers, all mended. One was in 0.6.0 too. |
| Incidents and the manual | No wrong answer, and item 3. Seven details that the cut had lost were put back. |
| Uploads | Two regressions, mended at the price of item 4 |
| The cluster, with a roll from 0.6.0, back and forward | No wrong answer, and item 5. It also reviewed the replaced tests, and made three stricter again. `AdaptingTest` and `PlacementTest` are still looser than in 0.6.0. |
| `faults/promises`, with five new scenarios | [One broken promise](bugs/other-nodes-logs-pass-for-a-slow-store.md), mended; the scenario then held once. Seventeen others held once, and the rest were not run. |

### Runs

`bugs/run earlier` ran at ff20dd0c, with the earlier releases' commands: 536 of 540 are right. Three fail in the same way on 0.6.0, and use `upgrade --redirect` as a restore of a followed folder, which that release ended. The fourth needs `--allow-io`.

The first whole run of the tests, at 2a0160cb, failed three jobs: one for a warning, and two for [a changed hash](bugs/trial-hashes-old-state-anew.md).

These ran at 72e2e6a5, after which only pages changed.

| Check | Result |
|---|---|
| `.ci/run` | It passed, in 22 minutes. |
| `faults/run --round 0,1,2,3,4,5,6,7 --no-trace` | **It failed,** in the two rounds of item 1. Six rounds held. Over 171 faults and 1,521 moves, it found no wrong output, and 7,377 captures replayed identically. |
| `faults/run pressure`, in two halves beside that | **Eight of nine passed.** In `full_s3`, capture was whole again only after three epochs. |

`duplicates` lists 96 new pairs, led by the hosted functions' contexts and the encoded collections. None was mended.

### Checks that fell short

- Earlier, each scenario of `faults/run pressure` had passed, but not on one build. `throttled` and `no_room` missed before a fix. `damaged_disk` missed with 12.1 s on shared cores, and passed when it was run again with no change, so it counts as a miss.
- The other 16 rounds of `faults/run` and its traced one, Kafka's faults and `bugs/run open starred` were not run.
- Many new tests were never seen to fail, and few ran ten times. Several tests of the old uploads went with their code, and a reviewer found three checks weaker.
- The question of eight workers was asked three times, and that of 50 GB too, since the first answers showed bugs. The fix for a task that stands still behind long merges has not run at that size.
- Reads from S3 now reuse a signature for further ranges of an object, which has not run against Amazon's service.
- Three commits have subjects that begin with `fixup!`. One change landed after a failing test, which was mended three minutes later.
- The product's code gained about 16,100 lines and lost 3,700.

## The fourth landing

It has fixes, the release's checks, [its figures](figures-of-0.7.0.md) and [a table of where the time goes](where-the-time-went-in-0.7.0.md). No speed work was done.
The third landing's tests had failed on another machine, in [five cases of `TornIT`](bugs/burst-of-tests-on-cold-brokers.md). We could not make that happen again, and removed its likeliest cause.

### What is open

Worst first. The [known issues](../docs/troubleshooting/known-issues.md) have them all.

1. Losses and wrong answers.
   - Under `repeats=rotated`, a log that no task ever listed is passed over in three histories. Two of them look just like another program's files, and the third could be named in `status`.
   - If a fix changes a join's key, `keep` can approve a missed match from a bundle's starting state. Release 0.6.0 does too.
   - A CSV title can be a row, which is counted.
   - An upload that is aborted behind a reader can lose a file. It is a stated assumption, and two readers judged that it is no impossibility. Nor is the record that is too large for its topic, which stops an output.
   - Under `repeats=new` or `rotated`, a renamed S3 object is read again. Release 0.6.0 stopped at a quick rename.
   - In hosted state, `Arrays.asList` and a view in a POJO's `List` field are stored as copies. Flink 2's serializers copy them too, so we listed that as class D.
2. Crashes and hangs: `SUM(n) * 100` at a passing overflow, some upgrades of a Java-serialized class in hosted state, slow timers, and results that hold a calendar.
3. One very slow machine holds back a whole wide pipeline. On 64 machines, one run of two went at under a quarter of the other's speed, with three restarts and no fault.
4. The uploads. Epochs under 2 s break the fourth promise when a link narrows, though for 3.3 s where 0.6.0 took 6.8. Slow writes starve heavy logs, which is a regression. A store that was briefly full costs a few more seconds of gaps.
5. Two things were seen and not explained. One run of `bench/disturb.py` ended with 854 lines not yet out after 8 s, and Nexmark's timer stopped three times with "no cluster is up".

`faults/promises/PROMISES.md` ends with the promises that are weaker than 0.6.0's, and with about 25 that the shorter manual no longer states.

### What was mended

| Found by | Bug |
|---|---|
| A reader of an argument | A rotated log that was archived unseen was lost in silence, as in 0.6.0. A tester then found two more losses in the fix, which are mended. |
| The third landing's testers | Hosted state lost shared references and orders of access, and `upgrade` missed a renamed class. A tester of those mends found three more wrong answers: two are mended, and views now fail their event. |
| Work on `SUM(ABS(v))` | `keep` approved NULL or 0 for a column that was not recorded, as in 0.6.0. [Two tries](bugs/sql-fix-renames-a-column.md) to accept renamed columns each gave a wrong approval, so those are refused as before. |
| The same | Other code that changed nothing in a partial chain was "identical". It now cannot be verified. |
| Round 3 of `faults/run` | A controller that had been cut off answered from a list of nodes that was in doubt. Two sick nodes kept each other sick. |
| Round 7, and `pressure full_s3` | Writes that hung after a cut held back the next attempt's logs. Old news of a full store shed short epochs, which is mended only after a long wait. Both causes are likely and not proven. |

Five testers, all models, tried these batches for 15 to 30 minutes each. Nobody new has tried the second fixes of rotated logs, the refusal of views, the withholding of answers in a mixed cluster, or the last change to `keep`.

### The release's checks

The product's code last changed at ab7dc361, which touches only how a script's fix is replayed. So does 7dcbf2df, before it.

| Check | Commit | Result |
|---|---|---|
| `faults/run`, all 24 rounds and the traced one | b01795f3 | Every promise held, over 530 faults and 6,184 moves. 26,315 captures replayed identically. |
| `faults/run pressure` | 2f0eaec6 | **Eight of nine passed.** `full_directory` had [nine short gaps](bugs/old-news-of-a-full-store-sheds-short-epochs.md), for two. |
| `faults/kafka/run faults --brokers 3 --seed 8` | 2f0eaec6 | It passed, through 35 faults. |
| `faults/promises/check --seed 1` | d25cf06f | All 30 scenarios that ran held. |
| The same with `--seed 2`, four at a time on ten saturated cores | 7dcbf2df | Of the first 29 of 36, 27 held. **`deploying` and `operators-history` ran into the checker's time limit,** and in the latter an event waited 54 s with no fault. Neither had a wrong line. Both had held with seed 1. |
| `bugs/run open starred` | d25cf06f | 100 of 100 are right. |
| A roll from 0.6.0, back and forward, with Java and SQL | a47d4577 | Output was exact, with no gap, and paused for 1.2 s at most. Each release replayed the other's captures. |
| The archive, outside the checkout | d25cf06f | Java, SQL and a Flink function each went from a run to a kept test. |
| `./reprise demo` in a fresh clone | 643770dc | It passed. |
| `.ci/run`, with the samples of every release | 2f0eaec6 | It passed, in 28 minutes on 24 shared cores. |

### Checks that fell short

- The machine was too small for every check on one commit. Those that shared cores with others were slow, and the table says where that spoilt one.
- Before the fixes were finished, `pressure outage` missed once and round 3 broke `RECOVERS` twice, on cores that were also compiling. One of the latter showed the bug of the sick nodes.
- The rotated logs' model was eased after a seed failed. Its tester put that history back, found a needless restart, and mended it.
- The tests of placement are stricter than at the third landing, and still looser than 0.6.0's in four places: a hot key may cost a move, short slow spells two, a swinging load ten seatings for eight, and heirs wait one minute for two.
- The new cases of `SqlIT` ran about five times and not ten, and the new samples' tests were never seen to fail. Three cases for renamed columns went with that feature.
- The console's picture is still 0.6.0's, and `bench` still uses `faults`. Four rows about moves have no case. `duplicates` lists 42 new pairs, of which one is the same to the letter, and none of the third landing's 96 was mended.
