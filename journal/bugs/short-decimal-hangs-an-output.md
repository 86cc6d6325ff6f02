# A short decimal hung an output

**Found by** the independent check of the product's own guards (`keys`), by a model.

**How it showed.** An amount of `1e-300000000` held its task in one call of the JDK, and kept a core busy after `cancel`.

**Cause.** Rows, Parquet, Iceberg and `Debezium.Decimal` rescaled a number before looking at its exponent. Folders' names, lake inputs and the keys of `repair` printed all its zeros.

**Fix.** `ColumnLimit.rescaled` rounds a tiny number at once, and leaves a huge one for its column to refuse. `Decimals.plain` keeps the exponent of a number with over 10,000 places.

**Test.** `LimitCheckTest.aShortDecimalWithAHugeExponentIsJudgedAtOnce` and `DebeziumTest.aDecimalWithAHugeExponentIsRefusedAtOnce`.

**Cost.** A count of digits for each decimal with a declared scale.
