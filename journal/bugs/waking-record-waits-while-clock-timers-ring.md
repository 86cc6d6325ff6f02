# A waking record waited while clock timers rang

**Found by** a tester of the last fixes, a model.

**How it showed.** Two united inputs were idle. A heartbeat came after 8 s, waited 5 s, and its timer of 10 s gave a false alarm. Release 0.7.0 was right.

**Cause.** A record that wakes an idle operator waits out the other channels' grace, to learn whether it is alone and can be paced. Release 0.7.0 did that only among one input's tasks, and [a fix](ordered-input-loses-its-timeouts.md) had widened it to all senders. Clock timers ring meanwhile.

**Fix.** A pipeline with clock timers waits out no grace where 0.7.0 did not. It still waits for its senders' first words.

**Test.** `RestartedStampsModelTest.norDoTheyWaitOutAGraceThere` stops the grace's clock, and without the fix its records never arrive.

**Cost.** In such a pipeline, a backlog that wakes beside another idle input is not paced for 5 s, as in 0.7.0. A hosted function with an `onTimer` counts as having clock timers.

**Left.** Among one input's tasks the wait stays, and so does the false alarm. Dropping it there would take timeouts from backlogs that have them in 0.7.0. A fix would hold the clock timers back, and then give the waiting records first.
