# The files of one roll had no order

**Found by** the tester of SQL and connectors, a model.

**How it showed.** A keyed `debezium-json` table that was read back had earlier counts for some keys.

**Cause.** Such a table is read in order of name, and within a roll the names were random.

**Fix.** A name has the epoch and the number of the first part that went into its run of files, and a count. A file holds one attempt only, since a key that has moved between nodes would otherwise be in files that overlap.

**Test.** `RollingFolderTest.aKeysRecordsAreInOrderIfTheFilesAreTakenByName`, which fails without the fix.

**Cost.** A roll that spans a restart has more files. Rolls that 0.5.0 wrote keep their random order.
