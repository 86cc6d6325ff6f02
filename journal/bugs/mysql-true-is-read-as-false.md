# The boolean 1 was read as false

Script: `field/mysql-true-is-read-as-false.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** MySQL's `1` became FALSE.

**Cause.** JSON, CSV and partition folders followed Flink in taking all but `true` for false.

**Fix.** `WireTruths` knows the usual spellings of both, and refuses others.

**Test.** Cases in `formats.sql` and `queries.sql`, in `ScriptCasesTest`. Two old cases, and the untidy files that are compared with Flink, had asserted the wrong reading and were changed.

**What failed on the way.** Nothing.

**Cost.** Text such as `maybe` stops the pipeline, or is NULL with `ignore-parse-errors`.
