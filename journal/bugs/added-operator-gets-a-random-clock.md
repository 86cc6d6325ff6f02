# An operator that the fix adds had a random clock

- **Found by** the independent check of timers, a model, with `added-operator-gets-a-random-clock.sh`.
- **How it showed.** Corrections had times such as 7909119642243781436, and timers of an hour fired at once.
- **Cause.** `TaskRun` passed half of the seed where `Origin` takes the clock.
- **Fix.** The arguments are in their order.
- **Test.** `OutsideTest.aNewOperatorHasTheRecordedClock`. The old code failed it only if one of two random halves was positive.
- **Cost.** None.
