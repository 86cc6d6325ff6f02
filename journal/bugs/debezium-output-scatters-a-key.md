# One key's changes went to several partitions

Script: `field/debezium-output-scatters-a-key.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** A count of 8 was read back as 5 or 6.

**Cause.** Only `upsert-kafka` sent its primary key as the message's key.

**Fix.** A `debezium-json` table with no `key.format` sends its primary key, in JSON.

**Test.** `MessagesTest`.

**What failed on the way.** Nothing.

**Cost.** Messages grow by their key. A table with no primary key is still spread.
