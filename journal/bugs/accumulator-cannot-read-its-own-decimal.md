# An accumulator could not read its own decimal

**Found by** a tester of SQL, a model, with `accumulator-cannot-read-its-own-decimal.sh`.

**How it showed.** A user's aggregate compounded 365 rates in a `BigDecimal`, and the pipeline stopped once that had over 1,000 digits.

**Cause.** `JsonState` decoded its own state with the limits that are meant for input, as [Avro output](long-decimal-blocks-avro-output.md) once did.

**Fix.** It reads with `JsonLines.readerOfOwnLines`. What it stores is unchanged.

**Test.** `JsonStateTest.readsBackNumbersThatAreTooLongForInput`, which failed before.

**Cost.** `Pipeline.codec` keeps the limit, since code may give it input. A script that 0.5.0 compiled uses that for its accumulators, and so needs an `upgrade` to get the fix.
