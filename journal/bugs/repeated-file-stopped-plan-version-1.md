# A repeated file stopped plan version 1 for good

**Found by** an independent tester, a model, in the fix for [that version's wrong answers](first-plan-version-keeps-wrong-answers.md). It was never released.

**How it showed.** A connector sent its changes again in a second file, which took more than an epoch to read. The script stopped at each attempt.

**Cause.** An operator beside the script's path stopped it if a key's older change still stood at a barrier. In the middle of such a file, one always does.

**Fix.** The operator knows which changes are older, so it now lies in the path and leaves them out. That gives the right rows where it gave a stop. It has one key, so that the rows stay in order.

**What failed.** Keeping each key's time in the operator that has its row needs no new operator. But a list beside the value changes how that state is laid out, and the upgrade of a running script of 0.6.0 was refused.

**Test.** `FolderChangesModelTest.theFirstPlanVersionPassesOverOlderChangesThatALaterFileRepeats`.

**Cost.** One task handles the folder's rows, as one reads them. `replay --code` can't verify a chain that an earlier release recorded of such a script, since it has another operator, and says to use `try`.
