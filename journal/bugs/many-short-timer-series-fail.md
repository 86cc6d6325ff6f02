# Many short series of timers were taken for an endless one

**Found by** the independent check of operators, a model.

**How it showed.** One key had 1,050,000 timers, and each set one more at the end of input. The pipeline failed for ever.

**Cause.** All of a key's series shared one limit of a million.

**Fix.** The limit grows by a hundred for each timer and waiting record that the key has as the event begins. This is the rule `TIMER_LIMIT`.

**Test.** `EndOfInputTest.manyShortSeriesAreNotTakenForAnEndlessOne` fails on 0.3.0.

**What was set aside.** A million for each series would let a key with a thousand endless timers write a billion records before it was stopped.

**Cost.** A key with many endless timers takes longer to be stopped. Not measured.
