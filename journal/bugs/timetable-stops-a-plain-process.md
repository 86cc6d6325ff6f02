# A timetable stopped a pipeline in which nothing could be late

**Found by** a tester of fixes, a model. It was a regression from [first-record-is-in-the-future](first-record-is-in-the-future.md), and was never released.

**How it showed.** A timetable that ran three days ahead was united with live scans in a plain `process`. Both fell idle, and the next scan stopped the pipeline because it "would be late".

**Cause.** A source went by the highest watermark of any consumer, whether or not anything acted on that watermark.

**Fix.** It now goes only by consumers that have a window, a session, a join, a timer function, a lifetime or `inTimeOrder`, in themselves or behind them. A source with no such consumer checks nothing.

**Tests.** All three cases of `FutureRecordTest.aWatermarkThatNothingGoesByStopsNothing` crashed without the fix. The sample of `norIsOneWithSeveralInputs` had only a plain `process`, so it gained state that expires behind that.

**Limits.** A plain `process` that reads `watermark()` to judge records by itself gets no stop, as in 0.3.0. A timer function counts even if it has only clock timers.

**Cost.** One more atomic update for each grant of credit. Not measured.
