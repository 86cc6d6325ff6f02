# A repair fired late clock timers again as new events

- **Found by** the independent check of the on-call tools, a model, with `repair-redoes-clock-timers.sh`.
- **How it showed.** After a stop of three seconds, the corrections withdrew right lines of cards that the fix never touched, and added them under new UUIDs.
- **Cause.** Once any state differed, every clock timer that was a second overdue was taken for one that only the fix has.
- **Fix.** `ClockVisits` reads ahead for the timers that production visits later in the epoch. No timer fires early while production still has an earlier or equal one waiting.
- **Test.** `OutsideTest.aClockTimerThatProductionFiredLateIsStillProductions`.
- **Cost.** The log of an operator with clock timers is read twice, once its state differs. That was not measured.
