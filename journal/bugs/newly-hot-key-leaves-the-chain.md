# A key that a fix made hot left the chain

- **Found by** the fixer of [replay-refuses-added-spreading](replay-refuses-added-spreading.md), a model.
- **How it showed.** Production spread one key, and the fix another. A chain's replay then lacked that key's line, which a real run writes, and `keep` refused.
- **Cause.** The key's records went to a key of `NAME-hot` that production never had, and that the chain therefore lacks.
- **Fix.** `Splice` sends such a record straight to its window, which gives the same result. It does not if production's event sent the same key to `NAME-hot`, since the recorded total already has that record.
- **Test.** In `ChangedSpreadingTest`, `aLineStaysWhicheverWayItsRecordsNowGo` had no such line, and `aFixThatChangesItTooIsKept` was refused, both with "bob, ann".
- **Set aside.** Asking production's code which keys were hot does not work in a kept test, which has no such code.
- **Cost.** A chain's replay parses a key's schema for each such record. Not measured.
