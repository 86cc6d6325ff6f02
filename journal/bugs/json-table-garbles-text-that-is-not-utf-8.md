# JSON that was not UTF-8 was garbled

Script: `functions/json-table-garbles-text-that-is-not-utf-8.sh`.

**Found by** the independent check of SQL's functions, a model.

**How it showed.** Möller and Müller became one group.

**Cause.** `JsonMender` replaced the bytes that the parser had refused.

**Fix.** It stops at them, also with `ignore-parse-errors`.

**Test.** `MendersTest`. It was written with the fix and uses the new signatures, so it was not run on the old code.

**What failed on the way.** Nothing.

A tester saw that a line which was cut within a character then stopped a table with `ignore-parse-errors`. An unclosed object or a short CSV row that ends so is passed over.

**Cost.** One such line stops a pipeline that ignores parse errors.
