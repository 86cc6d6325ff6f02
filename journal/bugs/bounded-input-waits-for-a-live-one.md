# A bounded input waited for a live one

**Found by** the independent check of operators, a model.

**How it showed.** A bounded file of tomorrow's bookings was connected with today's live scans. It stopped after 16 MB, and would have waited a day.

**Cause.** A bounded source waited without limit for its consumers' watermark, which the live input held back.

**Fix.** It waits without limit only if every input is bounded. Otherwise it waits as a live input does, only while the others work off a backlog.

**Test.** `StartingTimeTest.aBoundedInputThatIsAheadOfALiveOneIsReadToItsEnd` hangs on 0.3.0. Nothing else was tried.

**Cost.** Each task of a bounded input opens and closes the other inputs once, to ask whether they end. Not measured.
