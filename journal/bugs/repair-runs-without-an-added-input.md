# After an upgrade that added an input, a repair ran the earlier epochs without it

- **Found by** the tester of the operator's tools in landing 5, a model, with `repair-runs-without-an-added-input.sh`.
- **How it showed.** The fix read a table of rates, and the pipeline was upgraded to it first. `repair` exited with 0, and corrected totals to those of an empty table.
- **Cause.** Only the wiring of the last epoch was checked for a source that production lacked.
- **Fix.** `AddedInputs` follows such a source through all epochs. The repair is refused if it fills a table that other records read, or if it later brings a record whose time its consumers had passed without it. `try` says so, and writes no corrections. Refusing every added input would have been shorter, but would have refused right repairs, as over the day on which a new region began to send.
- **Test.** `OtherInputTest`, for a table, a backlog, and an input that brings only later records.
- **Cost.** A repair across the adding of a table is refused even if no record would have used its rows. A backlog that production has yet to read is not seen.
