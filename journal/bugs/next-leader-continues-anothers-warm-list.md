# A node took one leader's changes to a warm list for another's

**Found.** The simulation found it, at seed 160 of the rolling scenario, once other calls had shifted its random numbers.

**Cause.** A change names the number of the list that it follows. Each leader of an attempt numbers its lists afresh, so after a handover the numbers could match by chance. The node then kept the wrong runs warm.

**Fix.** A change follows only a list from the same node. Otherwise the whole list is sent.

**Test.** `SimulationTest.soTheyDoWhileAReleaseRollsForwardAndBack` failed without the fix, at that commit.

**Cost.** None is known.
