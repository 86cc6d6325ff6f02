# A time kept more digits than its column has

**Found by** a model, from reading the code.

**How it showed.** Two values of a `TIMESTAMP(3)` printed alike, and were distinct. One row had different times in Parquet and in JSON.

**Cause.** Only Avro and Parquet cut their times. Flink's JSON does not either.

**Fix.** `WireRecord` cuts every time that it reads. Stored times may be uncut, and only the user knows whether they are. So where a time must equal an earlier one, which `CutTimes` finds, an upgrade asks for a setting that keeps the digits.

**Test.** A case in `formats.sql`, which failed before the fix, and two tests in `ScriptUpgradeTest`.

**What failed on the way.** Cutting only in tables that append would have broken their joins with change streams.

**Cost.** It differs from Flink, so the comparisons of untidy files use the setting. Some scripts of 0.5.0 need that line at their upgrade.
