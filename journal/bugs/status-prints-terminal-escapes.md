# A record could steer the terminal, and forge lines of `status`

- **Found by** the independent check under stress, a model.
- **How it showed.** An exception quoted a record that held an escape and a line feed. `status` cleared the screen and printed `other: running`.
- **Cause.** Text went to the terminal as it was, in `status`, `wait`, notes, results for people and the node's log.
- **Fix.** `Harmless` spells out control characters and those that reorder text. An entry of `status`, of `wait` or of the log also marks its further lines. JSON and `replay --print` are left as they are.
- **Tests.** In `TerminalTest`, `aRecordCannotForgeStatusOrWhatWaitSays`, `aRecordCannotForgeTheLog` and `notesAndResultsKeepTheirLinesButNoEscape` each failed with the raw escape in "actual". The first later gained what `wait` says, and failed with that escaping taken out.
- **On the way.** The first version also spelt out the record separator that begins a broker's message in `find`. It steers nothing, and is left.
- **Cost.** Not measured. What a pipeline prints with `println` loses its colours.
