# A lost rewind went unnoticed

**Found by** a tester of SQL and connectors, a model.

**How it showed.** A step back deleted a wrong row, and PostgreSQL then failed over to a standby that lacked the deletion. The row was back, and the output went on. A rollback in Iceberg did the same.

**Cause.** A rewind had its own publisher, and the check for lost epochs compared only the pipeline's.

**Fix.** A rewind is [an epoch of the pipeline](../going-back.md), so that check covers it.

**Test.** `GoingBackModelTest`, which fails on the old code, and `SimulationTest.aTableHoldsWhatTheSurvivingHistoryWroteOrItsOutputHasStopped`.
