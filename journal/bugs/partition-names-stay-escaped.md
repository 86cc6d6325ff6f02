# Other tools' partition folders were misread

Scripts: `field/partition-names-stay-escaped.sh`, `lake/encoded-partition-value-is-misread.sh`, `functions/flinks-folder-for-null-is-read-as-text.sh`.

**Found by** the independent checks of use in the field, of the lake and of SQL's functions, each a model.

**How it showed.** München was read as `M%C3%BCnchen`, and Flink's NULL as text.

**Cause.** `PartitionPath` knew only Hive's spellings.

**Fix.** A run of escapes is UTF-8, or else Latin-1. Flink's name for NULL is read as NULL, and is escaped if it is a value. The values are part of the recorded input, so no `Rule` is needed.

**Test.** `ForeignPartitionsTest`.

**What failed on the way.** Nothing.

**Cost.** A folder that 0.5.0 wrote for the very text `__DEFAULT_PARTITION__` is now read as NULL.
