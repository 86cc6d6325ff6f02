# A deletion erased its version in a temporal join

**Found by** an independent check, by a model, as a lead. The case was `deletion-erases-its-version.sh`.

**How it shows.** A row finds no version, though there was one at its time.

**Cause.** If the table's watermark is on one of its own columns, a deletion carries its old row's time, and so replaces that version.

**Fix.** [A deletion now takes its partition's highest time](../times-in-a-temporal-join.md). `TemporalJoinsModelTest` checks that no merge of the inputs changes a result.

**What was tried before.** A rate of second 1 was deleted, and in a second run also made again at second 20. Orders came at seconds 1 and 12. Both runs gave these rows in the test kit.

| Rule in `TemporalJoins.asOf` | Second 1 | Second 12 | It is wrong if the rate was deleted |
|---|---|---|---|
| Today's | No rate | No rate | At any later time |
| The deletion counts 1 ms after its old row | The rate | No rate | After second 12 |
| The version lasts until the next one | The rate | The rate | Before second 12. A key that is deleted for good would match for ever. |

**Why neither was kept.** Each gives the order of the version's own second its rate, which is all that the case asks, but each only moves the guess. A deletion at second 5 and one at second 15 give the same input, and need different answers. So no rule is right for changes that have no time of their own.

**Dating it by `source.ts_ms` was tried next.** No code was changed: `reprise sql` got the deletion with the time that each rule would give it. A rate of second 10 was deleted at second 15, and orders came at seconds 12 and 18. Only the first should get the rate.

| The column's zone | Orders that got it, by `source.ts_ms` | By the later of that and the old row's time |
|---|---|---|
| UTC | The first | The first |
| An hour east | Both, since the deletion came before its row | Neither, as today |
| An hour west | Both | Both |

**Why that was not kept.** It is right only if the column goes by the database's clock in UTC, and no change says so. Otherwise a deleted rate matches later orders, which is worse than today's NULL. The case has no `source` at all. A table that declares its clock, by putting its watermark on the change's time, already gets the right rows.
