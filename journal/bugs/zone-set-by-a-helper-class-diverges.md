# A zone that a lookup's client set made replays diverge

**Found by** a tester of [an earlier fix](neighbour-sets-the-zone.md), a model. That fix caused it.

**How it showed.** A client set the default zone as it was opened, and an operator used that zone. Every epoch's replay diverged.

**Cause.** A pipeline's own defaults were in no log, and a replay runs no client. The same held for a source, another operator, or a helper class that an earlier epoch had initialised.

**Fix.** A default that is set outside the definition is among each cause's readings, with the read from which it held and the method that set it. Production does what it did.
A replay takes the recorded one unless its own code has since set one, or that method no longer has the call. So a fix that removes the setter is still tried without it. What the definition sets is not recorded.

**Test.** `LateDefaultsTest`. Two of its cases failed first, one with `expected: "Africa/Lagos 1,5" but was: "Europe/Oslo 1,5"`. The others guard the fix's own risks.

**What failed on the way.** Two designs were dropped on paper. Fixing the zone for an epoch, in its header, would give one task another zone than the rest until the epoch ends. Hiding a client's setting from
operators would change what running pipelines publish.

**What remains.** A zone is recorded by its id, so one with rules of its own diverges. So do two setters outside the definition that disagree, if the replay runs the earlier. An operator that only a fix has gets no recorded default.

**Cost.** About 40 bytes a cause for each such default, and a walk of the stack in each setter. Not measured.

## A constant replayed with a later zone

A tester of this fix, a model, found `constant-zone-replays-with-a-later-one`, which the fix caused. A static field had taken the zone before the client set it, and a replay's initializer got the recorded, later one.
Now an initializer that reads a late default is recorded under its class's name, and any other gets none. That costs about 80 bytes a cause for each such class.
`LateDefaultsTest.aConstantHasTheZoneOfTheTimeAtWhichProductionMadeIt` failed first, with `expected: "Europe/Oslo" but was: "Asia/Kabul"`.
