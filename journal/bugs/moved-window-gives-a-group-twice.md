# A window that moved to plan version 2 gave a group twice

- **Found by** the check of SQL's values, a model.
- **How it showed.** A window was grouped by a second time column, whose input had more digits than its type. The move from plan version 1 was accepted, and the open window gave one row for the stored time and one for the cut time.
- **Cause.** `Meanings` let all of a window's input columns mean the same whether or not they were cut.
- **Fix.** Only the time that chooses the window does, and only in that role. The refusal now names the two plan versions, since its two descriptions were otherwise equal.
- **Test.** `ReadTimesTest.norDoesAWindowThatHoldsTimes`.
