# An empty gap kept a repair from deleting a wrong row

- **Found by** a tester of the fixes to restores, a model.
- **How it showed.** After a restore, `repair --apply` left a wrong row and exited with 3. It still did so in some runs once the rows' checksum followed the pipeline through restores.
- **Cause.** The backup had an epoch whose logs were pending, which became a gap. The search for earlier values ended at any gap.
- **Fix.** It passes a gap that had no output.
- **Test.** `KeyedCorrectionsTest.anEarlierGapThatPublishedNothingHidesNoValue`. It was written with the fix, and the script was not run again.
- **Cost.** None.
