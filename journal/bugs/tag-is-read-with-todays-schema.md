# An Iceberg input gave NULL for a column with values

The independent check of the lake found this, a model. This also covers `missing-table-column-reads-null`.

**How it showed.** A tag had nulls in a column that was dropped and added since. A script's `Amount` was null beside the table's `amount`.

**Cause.** The source planned with the table's present schema, and was not told what a script declares.

**Fix.** A tag or an id has its snapshot's schema, and deletions may go by columns that have gone since. A script passes each declared field, nested ones too, in `columns`. A name is now looked for among the tags before the ids.

**Test.** `IcebergTableTest.aColumnThatIsDroppedAndAddedAgainGetsItsValues` and `ScriptJarTest.anIcebergTableIsAskedForEachDeclaredField`. Both fail without the fix.

**Cost.** A script that declares a column which its table lacks is refused, even if no query uses it. A record of Java may still have a nullable field that the table lacks, as it may with JSON.
