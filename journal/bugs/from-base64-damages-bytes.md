# FROM_BASE64 damaged bytes

Script: `functions/from-base64-damages-bytes.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** A JPEG came back with replacement characters.

**Cause.** The bytes passed through a Java string.

**Fix.** Directly beneath a cast to bytes they are kept. Elsewhere, bytes that are not UTF-8 stop the pipeline, as they now do in a `raw` column of text.

**Test.** The block `edges` of the comparison with Flink. A case in `queries.sql` has the stop.

**What failed on the way.** Nothing.

**Cost.** None.
