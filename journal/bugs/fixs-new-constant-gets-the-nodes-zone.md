# A fix's new constant got the node's zone

**Found by** a tester of the third landing's fixes, a model. [An earlier fix](zone-set-by-a-helper-class-diverges.md) caused it.

**How it showed.** A lookup's client set the default zone. New code kept that zone in a class's constant, and `try` reported changes that a cluster does not publish.

**Cause.** Only initializers that had read a late default were recorded. A class without a record might have been initialised before the setter ran, or never, and both got the node's zone.

**Fix.** Once a default is recorded, so is every initializer that has read it, early or late. A class without a record is then one that production had not initialised, and it gets the default of that moment.

**Test.** `LateDefaultsTest.aConstantThatProductionHadNotMadeHasTheZoneOfTheReadThatItReplaces` failed first, with `expected: "America/Lima" but was: "Europe/Oslo"`. The script exited 1 before and 0 after.

**What failed on the way.** The fallback alone was dropped on paper, since it would bring back `constant-zone-replays-with-a-later-one`.

**What remains.** If the new code would make its constant before the setter runs, and the trial starts after that, the trial has the later zone. No log says when code that never ran would first use a class.

**Cost.** In a pipeline that has a late default, about 50 bytes a cause for each class that read it early. Not measured.
