# `status` waited for a silent node once for each of its pipelines

**Found by** [the run of 4,000 pipelines](../the-fleet-at-its-limits.md), in which it took 114 s as a third of the nodes were cut off.

**Cause.** It asked the controller once who led what, and then asked 32 leaders at a time. Each call to a silent one took 5 s, long after the controller had replaced it.

**Fix.** When another node answers for a pipeline, it asks the controller again.

**Test.** `StatusRoundTest` allows 32 calls to a silent node that led 1,000 pipelines, and counts 1,000 without the fix.

**Cost.** One more request to the controller for each change of leader that it meets.
