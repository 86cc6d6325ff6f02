# One record with a wrong zone made the next hours late

- **Found by** the independent check of the manual's caveats, a model, with `wild/one-wrong-zone-drops-the-next-hours.sh`.
- **How it showed.** After one record that was nine hours ahead, 10 of 40 sound ones were counted, and the pipeline ran on.
- **Cause.** `FutureTimes` looked only at leaps of over a day.
- **Fix.** From `Rule.CLOCK_LEAPS`, `ClockLeaps` judges a record that takes a watermark over ten minutes past both the clock and what it follows. If the input's times have kept pace with the clock, the record is refused before it moves anything. Otherwise the leap is in doubt, and the pipeline stops at the first record that only the leap would make late. Both facts are in the source's snapshot, so a restart forgets neither. The same holds for a partition's first record, however far ahead.
- **Test.** `FutureRecordTest`, from `aWrongZone…` to `timesThatMayBeMeantStopNothing`, and `ClockLeapsTest`.
- **Options.** A plain limit of ten minutes stops every simulation that crosses the present in steps of an hour. Waiting for a late record alone lets the wrong one close windows early, and those may be published first. Capping the watermark at the clock would put the clock in every source's log. A first draft went by the clock alone, and so let the record in on a later attempt, once its time had come. Now the last crash's time stays refused.
- **Cost.** One reading of the clock for each read, and three comparisons for each record. Not measured. A live input that is sent a record from the future to flush its windows now needs `allowFutureTimes()`.
- **What remains.** If the input has not been seen live and the wrong record commits before a sound one comes, the windows that it closed are published before the stop. A wrong time that is already past when it is first read can't be told from a gap.
- **Why that is not mended.** Take an input of old records and then one that is nine hours ahead, with nothing after it. If it is a test or a simulation that flushes its windows so, as programs for 0.7.0 may, the windows must be published. If the zone is wrong, they must not be. The two inputs have the same bytes and the same timing, so any rule either stops every such healthy pipeline or lets the wrong one publish. Holding the watermark until another record comes would leave the first kind unpublished for ever.
  A tester, a model, checked this. It agreed that no fix keeps such programs working, and noted that stopping at every leap would mend the bug at that price. We chose to keep them working, so the bug stays open.
