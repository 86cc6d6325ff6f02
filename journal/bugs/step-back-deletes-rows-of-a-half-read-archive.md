# A step back deleted the rows of a half-read archive

**Found by** the tester of the last fixes to SQL and connectors, a model.

**How it showed.** A fork from the middle of a bounded `.gz` file that had been deleted took back 2,980 of 6,000 rows for good. A tiny one that had been read to its end got a needless refusal.

**Cause.** `RereadCheck` set a cursor of expanded bytes against the compressed length.

**Fix.** A compressed file is needed unless its position had ended. No ended file is needed, and an unended one is even if its cursor is beyond its length, as one that counts rows can be. Parquet was not run.

**Test.** `RewindIT.noRowIsTakenBackWhoseHalfReadArchiveHasGone`.

**Cost.** None.
