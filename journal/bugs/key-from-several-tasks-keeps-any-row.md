# A key that several tasks wrote kept any of an epoch's rows

**Found by** the independent list of promises, by a model, among the manual's caveats.

**How it showed.** A file's records were spread over tasks by one key, and written to a table by another. A row then need not be its key's last in the file. With live input and epochs of 30 s, 32 of 100 keys kept a row that was 10 s out of date.

**Cause.** An epoch's parts were loaded task by task, and a staged row did not say when its input was read. Repairs and steps back made the same choice.

**Fix.** Each record takes its [reading position](../reading-positions.md) along, and `KeyContest` decides each key that several tasks wrote.

**Tests.** `SharedKeysModelTest`, `KeyContestTest`, and `KeyedCorrectionsTest` with keys that all tasks share.

**What failed on the way.** Two landings left it open, believing that positions would have to be in the logs.
