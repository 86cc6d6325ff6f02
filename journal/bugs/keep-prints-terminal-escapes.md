# `keep` printed a record's controls

- **Found by** the tester of the operator's tools in the third landing, a model.
- **How it showed.** `keep` printed a record's CSI and right-to-left override as they were. By the code, so did `fetch`, `audit`, `show` and `repair`.
- **Cause.** [The earlier fix](status-prints-terminal-escapes.md) spelt controls out where results are formatted, which these commands pass by.
- **Fix.** `Terminal.print` spells them out, for every command. In JSON that is an escape with the same meaning. `replay --print` is left as it is.
- **Test.** `TerminalTest.whateverACommandPrintsHasNoControlAndJsonMeansTheSame` failed first, with the raw controls in "actual".
- **On the way.** Nothing failed.
- **Cost.** One more search of each printed line. Not measured.
