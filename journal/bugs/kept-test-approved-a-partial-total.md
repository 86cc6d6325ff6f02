# A kept test approved the total of its own few events

**Found** by a tester, a model. `keep` had since said so.

**How it showed.** A test of a whole task, or of a moved timer with many events, approved a line that no real run gives.

**Cause.** The search for the very line ran only for the line that a chain was fetched for.

**Fix.** It runs for whichever event the test is about. If the line needs over 64 events, the test gets a second step, or all its events up to 2,000, and otherwise `keep` refuses. It also refuses if the bundle can't show which timer took a moved one's place. The notice is deleted.

**Test.** `KeptLinesIT.aWholeTasksTestHasTheTotalOfAllItsEvents` replaces the test of that notice.

**Cost.** A whole task's test may be larger, and takes as long to cut as a chain's.
