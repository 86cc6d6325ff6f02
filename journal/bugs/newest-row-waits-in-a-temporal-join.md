# A temporal join never gave a quiet input's newest row

- **Found by** the check that moved scripts from Flink, a model, with `newest-row-waits-in-a-temporal-join.sh`.
- **How it showed.** With `WATERMARK FOR ts AS ts`, the newest row waited for a later one, though the versions were far ahead.
- **Cause.** An input's watermark stays 1 ms below its newest row, and the join waited for both inputs to reach the row's time.
- **Fix.** At plan version 2, [the row is joined 1 ms early, and the versions' watermark is held back as far](../times-in-a-temporal-join.md).
- **Test.** `TemporalJoinsModelTest.theNewestRowWaitsOnlyWhileAVersionOfItsTimeCanCome`.
