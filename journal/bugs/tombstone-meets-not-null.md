# A deletion by key was tested for NOT NULL

Script: `queries/tombstone-meets-not-null.sh`.

**Found by** the independent check of queries, a model.

**How it showed.** A tombstone stopped a copy, or with `DROP` was lost.

**Cause.** `TableWriter` tested every column of a deletion. `TableReader` did the same to Debezium's deletions, and also wanted their event time.

**Fix.** A deletion by key needs only its key, on both sides.

**Test.** `MessagesTest`.

**What failed on the way.** Taking Debezium's updates that have no `before` was considered and left out. PostgreSQL then leaves large unchanged values out of `after` too, so the stop is right.

**Cost.** None.
