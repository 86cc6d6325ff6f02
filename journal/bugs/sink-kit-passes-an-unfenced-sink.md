# SinkKit passed a sink with no fence

The independent check of the lake found this, a model.

**How it showed.** A `BatchSink` that ignored `after` passed with 50 seeds of 50, and repeated rows on a cluster.

**Cause.** A successor always had the very batch of the leader that it replaced.

**Fix.** With every seed, one successor has more epochs, one has fewer, and one is overtaken between its two calls. A second publisher then writes to the place, and another family leaves a mark.

**Test.** `SinkKitTest.aMistakeIsCaught` has 14 mistakes, each with 20 seeds. The old kit missed five.

**Cost.** A sink that does not tell publishers apart now fails the kit. One in the kit's own test did so, and now keeps an epoch for each.
