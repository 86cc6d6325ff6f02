# Parquet in Hadoop's LZ4 could not be read

Script: `field/flinks-lz4-parquet-cannot-be-read.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** A `NoClassDefFoundError`.

**Cause.** The plug-in lacked lz4-java.

**Fix.** It has it.

**Test.** `ForeignTablesIT`.

**What failed on the way.** Nothing.

**Cost.** One more jar.
