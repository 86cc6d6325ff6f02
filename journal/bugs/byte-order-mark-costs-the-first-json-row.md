# A byte order mark cost the first row

Script: `functions/byte-order-mark-costs-the-first-json-row.sh`.

**Found by** the independent check of SQL's functions, a model.

**How it showed.** A first row that needed mending was lost.

**Cause.** `JsonMender` gave the mark to its parser.

**Fix.** It skips the mark.

**Test.** `MendersTest`. It was written with the fix and uses the new signatures, so it was not run on the old code.

**What failed on the way.** Nothing.

**Cost.** None is known.
