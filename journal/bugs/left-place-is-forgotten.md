# The place that a step back had left was forgotten

**Found by** a tester of the operator's tools, a model.

**How it showed.** An upgrade moved an output back once the epochs before the step back had expired, and a fork did so at once. The folder got its records twice.

**Cause.** `MoveCheck` worked the step back out from epochs that expire, and a fork that carries on did not ask it.

**Fix.** The command notes the places and the positions in the store (`LeftPlaces`), and forks are checked against the notes too.

**Test.** `FamilyPlacesTest.aPlaceThatWasLeftStaysAheadOnceItsEpochsHaveGoneAndForAFork`. It was written with the fix; the scripts showed the failures.

**What failed on the way.** The positions are known only after the step, so a note with none is written first, and counts as ahead for good.

**Cost.** Two small writes for each step back that moves an output. One that 0.5.0 made is still forgotten as it expires.
