# The format raw wrote a question mark

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** A script published `?` for half a surrogate pair.
- **Cause.** `RawTableFormat.encode` cast the text to bytes, so the format never saw it. `JsonMender` made the same mistake as it rewrote a row.
- **Fix.** `RawBytes.ofText` fails the event, and the mender keeps the escape. An explicit `CAST` to `BYTES` still gives `?`.
- **Test.** Two cases in `formats.sql`, which failed before the fix.
- **What failed on the way.** It was first left open so that old captures would keep their `?`. They do anyway, since each has its script's compiled code.
- **Cost.** One more pass over each text, which was not timed.
