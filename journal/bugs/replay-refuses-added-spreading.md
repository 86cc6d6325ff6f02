# A replay refused code that had gained or lost `spreading`

- **Found by** a tester of the operator's tools, a model, with `replay-refuses-added-spreading.sh`.
- **How it showed.** `replay --code`, `keep` and tests that were already kept said "this code can't replay count" once the window was spread. Removing `spreading` did the same.
- **Cause.** A spread window has another type of input, and an operator before it. A replay built the window as the code had it.
- **Fix.** `Dataflow.of` takes the plan that is replayed, and spreads a window only if that did. Code that no longer spreads it has no hot keys.
- **Test.** `ChangedSpreadingTest`. Its first nine cases failed, with `Can't read stored data as union[Left, Right]`, `no operator is called 'count-hot'` and `it had one input, and now has two`.
- **What failed on the way.** `keep` still said that "no test could be cut" if the fix stopped spreading the line's own key. It looked for a record that the fix sends through `NAME-hot`, lest the test pass on silence. It no longer does.
- **Limits.** Production's choice of keys is not recorded, so a replay lists the records that now take the other way as changed, though no line changes.
  A window that is also renamed is built as the code has it.
- **Cost.** A replay does not call the predicate of `spreading` that production lacked.
