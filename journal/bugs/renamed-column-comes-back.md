# A renamed column came back

The independent check of the lake found this, a model.

**How it showed.** Another engine renamed a column. The running pipeline added the old name again, and the renamed column got nulls.

**Cause.** Each commit matched fields by name, and added those that it did not find. So a dropped column came back too, and two that swapped names swapped values.

**Fix.** `ColumnIds` notes the fields' ids in a property at each submission or upgrade, and commits go by those. Stopping the output would have been simpler, but its committed epochs have the old name, and could never have been published. An upgrade that still has the old name is refused. A pipeline of 0.5.0 gets its note at its next commit.

**Test.** `IcebergTableTest.rowsFollowTheirColumnsThroughAnotherEnginesChanges` renames a key and a value, drops a column and swaps two nested ones. It fails without the fix.

**Cost.** A table gains a property for each shape of each output's rows. An upgrade that is refused for another reason has still matched the names afresh.
