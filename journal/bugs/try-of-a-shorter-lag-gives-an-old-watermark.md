# A trial of a shorter lag gives a few records an old watermark

**Open.** Its case is in `faults/known/time-fixes`.

**Found by** a fixer, a model, in landing 3, in one of sixty random fixes of `RealRunTest`.

**How it shows.** With `a=thin 3,b=quiet 40,c=quiet 40,lag=7,least=90 > a=thin 5,b=quiet 40,c=quiet 40,least=90`, one to three of 811 records find an older `state.watermark()` in the trial than in a real run. Which ones depends on how production's batches fell.

**Cause.** Not known. A guess is that `Inlet.hasOwnTime` takes a sender for unchanged where its timers happen to hold it at production's watermark. No fix was tried.
