# A fix's new constant gets the node's zone (open)

**Found by** a tester of the third landing's fixes, a model.

**How it shows.** A lookup's client sets the default zone. New code keeps that zone in a class's constant, and `try` reports changes that a cluster does not publish.

**Cause, by reading.** `RecordedOutside.readForConstant` finds no recorded default for a class that production did not have, and so gives the node's.

**Why it is open.** Time ran out, and no fix was run. Falling back on the default of that moment looks unsound: a class that production initialised before the setter ran has no record either, and the two can't be told apart. The case is in `faults/known/node-fixes`.
