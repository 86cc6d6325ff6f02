# Skipped tombstones were not counted

**Found by** a model that read the manual of 0.7.0 for caveats.

**How it showed.** A Java input with a plain format passes over tombstones, so a deleted key stayed in state, and nothing said so.

**Cause.** Such a format has no record to make of one.

**Fix.** The source counts them among its operator's counters, as `skipped-tombstones`, which `status` and the metrics show. Like any counter, it starts again at a restart.

**Why it does not stop.** Reprise can't know whether a tombstone is news. Debezium sends one after each deletion that it has already given as a record, on a compacted topic, so a stop would end healthy pipelines.

**Test.** `KafkaIT.statusCountsTheTombstonesThatAFormatPassesOver`.

**Cost.** A look-up in a map for each tombstone, which was not timed.
