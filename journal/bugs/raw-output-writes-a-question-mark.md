# The format raw writes a question mark (open)

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** A script published `?` for half a surrogate pair.
- **Cause.** `RawTableFormat.encode` casts the text to bytes, so the format never sees it.
- **Fix.** None yet. Old captures must keep their `?`, and a script's generated code is not told which rules it runs under.
- **Test.** `faults/known/sql/raw-output-writes-a-question-mark.sh`.
- **Cost.** None.
