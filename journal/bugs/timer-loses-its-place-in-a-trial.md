# In a trial, a timer that the fix left alone lost its recorded place

**Found.** `CorrectionsTest` failed in about one run in forty on busy cores, in 0.7.0 too. We left that unexplained, and it then failed CI and cost a whole landing. The values were right, but a repair would have corrected more lines than it had to.

**How we got at it.** We recorded and tried the test's pipeline in a loop, eight JVMs on four cores, and kept the store of each miss. A trial is deterministic, so a kept store could be tried again with every step printed. That took ten minutes, and reading had not found it in an hour.

**Causes.** There were two, and the second showed only once the first was mended. In both, a task passed on another watermark than production's, so its consumer's timers fired at another step.

1. *Too late, in 3 of 78 runs.* A due timer waits if production fires one of the same key and time later in the log. But production may only have set that one later, as a join does for a record behind the watermark. If production's emitted watermark has just risen, it has no timer behind that. `KeyedRun` used that fact only before a step of timers.
2. *Too soon, in 3 of 445 runs.* A log may give a channel the lowest watermark of a node's senders. A record that the fix added was let in by its clock, and its stamp took the channel past the log's watermark.

**Fix.** Whenever production's emitted watermark rises, the timers behind it fire. An added record waits until the log's watermark has reached its stamp, if its sender keeps production's time.

**Tests.** `AddedTimersTest` and `ChannelCursorTest.anAddedRecordDoesNotTakeTheWatermarkPastProductions` stage one cause each, and we saw each fail without its fix. `CorrectionsTest` is unchanged.

**Cost.** None was seen.
