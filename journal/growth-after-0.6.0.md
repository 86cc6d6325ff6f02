# Growth after 0.6.0

## The first landing

It ends most of 0.6.0's known losses and wrong answers, by one rule for each family. No speed work was done. The simulations of moves and of uploads were not begun, and [the library for Flink's functions](hosting-flink-functions.md) is only a patch.

### What is open

Worst first. The [known issues](../docs/troubleshooting/known-issues.md) describe each.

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
