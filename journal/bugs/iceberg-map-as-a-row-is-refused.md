# A script could no longer read an Iceberg map as a row

**Found by** a model that read the fix of missing columns.

**How it showed.** The input was refused with `has no column 'sizes.width'`. No release had that.

**Cause.** The new check took each field of a declared `ROW` for a field of the table.

**Fix.** A name that leads into a map selects the map. A declared `MAP` of scalars names just its column, so that may be a struct.

**Test.** `IcebergTableTest.aMapsKeysMayBeNamedAsFields`, which fails without the fix. The struct that is read as a map has no test.

**Cost.** None.
