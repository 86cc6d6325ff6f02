# A spread window never moved its idle sender on

**Found by** a tester of the third landing's fixes, a model. [Moving idle operators on](idle-operator-holds-later-windows.md) had this gap.

**How it showed.** A window with `spreading` read a live input and an idle operator that held a window. It published nothing until the idle input woke.

**Cause.** The idle operator goes only as far as both the window and its `-hot` operator would. The `-hot` operator was held by it, and held the window, which therefore never asked.

**Fix.** A reader has no say if it takes only another reader's results and inputs, and perhaps tables. It would go as far as that one.

**Test.** `IdlenessTest.anIdleOperatorIsMovedOnForASpreadWindow`, which timed out before the fix.

**What is left.** A reader that also has an input of its own keeps its say, and by the code it would wait in the same way. That was not run.

**Cost.** Not measured.
