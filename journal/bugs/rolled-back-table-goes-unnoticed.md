# A table was rolled back, and its output went on

The independent check of the lake found this, a model.

**How it showed.** The table had 20 of 30 rows, and `status` had no problem.

**Cause.** The last epoch is a property, which a rollback or `REPLACE TABLE` leaves alone.

**Fix.** `EpochNote` also names the epoch's snapshot. If the table does not descend from it, the last epoch is that of the newest ancestor that has one. The fence of a commit asks the same question. The first property keeps its form, so a leader of 0.5.0 can follow.

**Test.** `IcebergTableTest.aRollbackTakesEpochsAwayButMaintenanceDoesNot`. It fails without the fix.

**Cost.** A table gains a property for each writer. A rollback still passes if another writer commits and every earlier snapshot expires before the output next looks, since the table then has no trace of it.
