# SQL overflowed in silence

- **Found by** the check of what the known issues leave out, by a model, with `sql-overflows-in-silence.sh`.
- **How it showed.** Two billion twice summed to -294967296. A decimal with too many digits for its column became NULL, in an input, an expression or an output.
- **Cause.** The generated code did as Flink's does.
- **Fix.** From plan version 2, all exact arithmetic goes through `OverflowGuard`, which stops and names the place. [sql-overflows.md](../sql-overflows.md) has the design.
- **Test.** `OverflowsTest`, of whose 16 runs 15 failed before, and `overflows.sql`.
