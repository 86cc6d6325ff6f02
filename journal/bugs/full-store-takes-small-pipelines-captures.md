# A full store took every small pipeline's captures

**Found.** The independent runs of a fleet, by a model, showed it, and `full-store-takes-the-captures-of-small-pipelines.sh` shows it on one machine.

**Cause.** Each leader gave up a quarter of its own captures in each round, and none knew how large the others' were.

**Fix.** Heartbeats say how much each pipeline could give up, and the controller's orders say the most. A round brings every pipeline down to three quarters of that, so many equal pipelines still make room together, and smaller ones lose nothing.
The figures are always sent, since asking for them once the store is full would hold commits up for longer. A pipeline whose leader has yet to load counts as the largest, or a restart on a full store would take from whichever loaded first.
One that frees nothing while commits wait for 15 s, as with a damaged manifest, is left out of the account, since records come first.

**Test.** All three cases of `StorageTest.aFullStoreTakesFromThePipelineThatHasTheMost` failed without the fix. Two more tests there guard against waiting for captures that can't go.

**Cost.** If the largest pipeline is led from another node or is at rest, room comes up to about two seconds later. Under a controller of 0.7.0 the old rule holds.
The largest pipeline still loses captures as soon as any write is refused, and not only while commits wait.
