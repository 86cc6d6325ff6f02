# A second `--apply` claimed keys that it did not write

**Found by** a tester of the operator's tools, a model, with `second-apply-claims-keys-that-it-does-not-write.sh`.

**How it showed.** A repair was applied with `--keys b=append`, and again with `--keys b=replace`. The second said that `b` gets its right value, and wrote nothing.

**Cause.** `Upgrader.isDone` took any output of the repair's epoch for that of all outputs.

**Fix.** It reads which outputs that epoch staged, and the upgrade writes the others. After a resume it refuses, as for a late `--apply`.

**Test.** `RepairsIT.aSecondApplyWritesJustTheOutputsThatTheFirstLeft`, which failed before. There was no time for ten runs.

**Mended later.** Once the repair's epoch had been collected, nothing said which outputs it had, and the repair counted as applied to all. The epoch's `Amendment` now names them. For an epoch that has none, the command refuses. `RepairsIT.aLateApplyClaimsNoOutputThatTheFirstLeft` is the test.
