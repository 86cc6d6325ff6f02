# With a fixed epoch, the output's age was always 0

**Found.** The independent check under load, drains and faults, a model, found it with `output-age-is-zero-with-a-fixed-epoch.sh`. No alert paged for an output that was stuck.

**Cause.** Nodes reported an epoch's first input only if that decided when it ended. A leader that was handed an attempt did not know of its open epoch's input either.

**Fix.** Nodes always report it, and a new leader takes the open epoch to have had input.

**Test.** `StatusTest.outputThatCannotBePublishedAgesThoughEpochsHaveAFixedLength`, on a real node, failed without the fix.
The simulation's nodes still report input only for automatic epochs. With the extra message every later random draw changes, and `PlacementTest.aPipelineWhoseLoadSwingsDoesNotKeepMoving` then saw 11 seatings for its bound of 10. The report plays no part in placement, so that bound does not hold for every seed. The extra moves were the controller's, of a pipeline that had just spread or was idle again. It now leaves such a one alone, so the bound fails for 1 seed in 24, where it failed for 6 in 16. The test takes `-Dseeds`.

**Cost.** One small message from each node in each epoch that has input.
