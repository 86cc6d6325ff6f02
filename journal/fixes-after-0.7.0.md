# Fixes after 0.7.0

## The first landing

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
