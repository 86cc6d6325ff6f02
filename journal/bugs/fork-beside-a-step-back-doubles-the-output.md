# A fork beside a step back doubled the output

**Found by** the tester of the core in the fourth landing, a model. Release 0.5.0 has it too.

**How it showed.** A fork and a step back that named one new folder at the same moment both succeeded, and it got every record twice.

**Cause.** Only forks took a place in their family's line and then checked again. A step back checked once, before it copied its state.

**Fix.** A step back takes a `ForkClaim` too, and gives it up once the manifest shows its places.

**Test.** `StepBackPlacesTest` stages both orders by hooks, and both were seen to fail.

**What failed on the way.** Nothing. An upgrade that only moves an output still takes no claim. No race with it has been shown.

**Cost.** Each step back to new places leaves one small note. If it is interrupted, relatives are refused its places for ten minutes.
