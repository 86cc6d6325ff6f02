# A repair over epochs of 0.3.0 still lost the results of an idle process's timers

- **Found by** the tester of the operator's tools in landing 5, a model, with `repair-keeps-loss-of-0.3.0.sh`.
- **How it showed.** The corrected hour had 1 cent, where a cluster of this release gives 101.
- **Cause.** The pacer of 0.3.0 logged a watermark in place of a channel's idle mark. So the repair's process was never idle and said that it owed nothing, while its consumer's log did call it idle.
- **Fix.** For a process in a log of that release, an empty batch counts as the idle mark if the sender, which is run too, has fallen idle by that clock.
- **Test.** `RecordedMergeTest.aLogThatLacksIdleMarksTakesThemFromTheSender`.
- **Cost.** If the sender's node had a clock that was ahead, the mark is seen only with a later empty batch.
