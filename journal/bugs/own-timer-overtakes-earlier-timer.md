# A key's own timer overtook an earlier one

**Found by** the independent check of timers, a model.

**How it showed.** With `inTimeOrder`, a record of the time 5000 set a timer of a set for 4000 and the key's own for 5000. They fired as 5000 and then 4000.

**Cause.** `FieldsLogic` fired the own timer with no look at those that the waiting records had just set.

**Fix.** It fires only if it is still the first. This is the rule `TIMER_ORDER`.

**Test.** `EndOfInputTest.aKeysOwnTimerWaitsForAnEarlierOne` fails on 0.3.0. Nothing else was tried, and the cost was not measured.
