# A trial of a shorter lag gives a few records an old watermark

**Fixed** in landing 3 without anyone noticing. A second bug that the same trial shows was fixed in landing 4.

**Found by** a fixer, a model, in landing 3, in one of sixty random fixes of `RealRunTest`.

**How it shows.** With `a=thin 3,b=quiet 40,c=quiet 40,lag=7,least=90 > a=thin 5,b=quiet 40,c=quiet 40,least=90`, one to three of 811 records find an older `state.watermark()` in the trial than in a real run. Which ones depends on how production's batches fell.

**Cause.** `Inlet.hasOwnTime` takes a sender for unchanged where its watermark happens to be production's both before and after a record. The record then did not raise the watermark to what its time implies.

**Fix.** A later fix of landing 3, for a task that a trial paces anew, added `Inlet.understated`. With that, every record raises the watermark of a task whose lag has changed. The case was marked as a race, so nobody saw that it had begun to pass. In landing 4 it passed in nine runs of nine. With `understated` taken out it failed in three of three, and the fix above failed in nine runs of `RealRunTest` out of twelve. That fix is now among the test's own.

**The second bug.** The hunt for the first, on random files, found a timer's result that reached the next process late, about once in 100,000 lines. Where a task's watermark met production's by chance, and production's next step was a timer, `KeyedRun.settle` passed on production's watermark before it had fired its own earlier timers. It now fires them before any rise. `aTaskThatMeetsProductionsWatermarkByChanceFirstFiresItsTimers` stages that with six records, and failed in three runs of three without the fix.

**Cost.** None.
