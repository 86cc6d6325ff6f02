# One ordered input lost its timeouts behind a table, or after a restart

**Found by** the independent check in the folder `values` after release 0.7.0, a model.

**How it showed.** Behind `reading`, a timeout reported about 200 of 12,025 silences. Beside a table that had ended long ago, six restarts lost up to 41% of them.

**Cause.** Whether an input is alone was inferred from shapes and races. A table counted as a second sender of the step. And after a restart every channel counted as awake until it spoke, while records waited only for the other tasks of a sole source.

**Fix.** From feature level 8, a channel that has not spoken is unknown, and records that need their stamps wait for it. Tables are no senders, and a step keeps stamps behind a union too.

Waiting for any first word was not enough, for three reasons.
- A keyed task said that it was awake as soon as it opened. It now says nothing until it knows.
- A sender that has ended or is idle first says its last watermark, which looked like input. One that has input now says so first, and a bare watermark counts only as a prelude.
- That prelude also counted as input in the epoch, so a step stamped nothing until the next barrier. The model test found this one.

Starting each channel as its sender's snapshot left it was not built. It would not cover a table that an upgrade has just given a new input, and the first words are needed anyway.

**Test.** `RestartedStampsModelTest` opens the second input late. Without the rule all 12 seeds failed, and so did the three of `StampsModelTest` that have `reading` at a parallelism above 1.

**Cost.** After a restart, paced records wait until all of their operator's senders have opened. When all inputs were idle and one wakes, its paced records wait out the grace of 5 s, as those of a sole source did.

**Beside an idle input** the first 5 s after a restart still lost timeouts. [That was mended later.](idle-input-costs-timeouts-after-a-restart.md)
