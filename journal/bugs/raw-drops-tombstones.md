# The format raw dropped tombstones, and stopped at NULL

Scripts: `field/raw-copy-drops-tombstones.sh`, `functions/raw-kafka-table-drops-tombstones.sh`, `functions/null-in-a-raw-key-stops-the-pipeline.sh`.

**Found by** the independent checks of functions and of use in the field, each, a model.

**How it showed.** A copy of a topic kept deleted keys, and one NULL key stopped a pipeline.

**Cause.** `FormattedSource` passed over a message with no value in every format, and `RawBytes` refused NULL.

**Fix.** In a `raw` message, NULL and a missing key or value stand for each other. A file still can't hold NULL.

**Test.** `MessagesTest`.

**What failed on the way.** A tester found that a `NOT NULL` column then stopped at a tombstone. Such a table passes over them, as it did before.

**Cost.** A `raw` table now has a row for each tombstone.
