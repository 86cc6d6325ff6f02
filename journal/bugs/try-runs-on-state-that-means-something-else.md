# A trial ran on state that meant something else

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** A script swapped two sums. `try --corrections` from a later epoch turned a right 200 and 40 into 120 and 120, and so did `repair` after `cancel`.
- **Cause.** Only the repair of a live pipeline compared meanings.
- **Fix.** `CapturedMeanings.againstTrial` checks the state at the range's start. `try` takes `--keep-state`.
- **Test.** `RepairsIT.nothingIsMadeOfStateOrMetadataThatTheScriptCouldNotHaveHad`. It was written with the fix. The tester's script is what failed without it.
- **Cost.** Up to 15 s for each operator of Java code, which is therefore checked only when corrections are wanted.
