# Of two nodes, one that woke from a pause unseated the controller

**Found.** A tester, a model, paused an idle node for 10 s. The pipeline on the other restarted.

**Cause.** Of two nodes, one takes a connection that closes on a talking controller for its death. But the controller hangs up on a silent node, and a node's clock leaves out its own pauses. So the woken node thought that it had just heard the controller.

**Fix.** For 4.5 s after a stall of its own, a node goes only by the controller's pulse.

**Test.** `SlowHandoverTest.aNodeThatWakesToAClosedConnectionLeavesTheControllerInPlace` failed without the fix.

**Cost.** If the controller dies just then, its successor takes up to 3 s longer.
