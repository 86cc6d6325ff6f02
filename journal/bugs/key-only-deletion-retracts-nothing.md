# A deletion with only a key retracted nothing

Script: `field/key-only-deletion-retracts-nothing.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** A sum kept a deleted row. Debezium's repeated changes also counted twice, as the manual warned.

**Cause.** `before` was trusted to be the whole old row, and to come once.

**Fix.** A `debezium-json` table with a primary key keeps each key's row, unless the script sets `cdc-events-duplicate` to `false`. Those rows never expire, since a total that is still active would then count an updated row twice. The step leaves `Meanings` as they were, so a keyed copy, which needs no operator for it, upgrades freely.

**Test.** `ChangeStreamsTest` folds a random history with metadata, repeats and deletions that have only a key, and compares it with the table. It also upgrades a jar of 0.5.0.

**What failed on the way.** Falling back on `before` for an unknown key would let every old script upgrade. It was not built, since a repeated deletion looks the same.

**Cost.** State and a shuffle, unmeasured. A key's changes must now come in order. A script of 0.5.0 must vouch for its input or start anew. A table with no primary key is as it was, and a deletion that lacks a `NOT NULL` column or its event time still stops the pipeline.
