# Calendar days before 1970 were cut wrongly

**Found by** the independent check of operators, a model.

**How it showed.** 00:30 on 20 July 1969 in New York was counted in 19 July.

**Cause.** The zone's rules that are stored with a pipeline left out all changes before 1970.

**Fix.** They are stored in a second property of the state's schema. A plan without it cuts as before, so old captures replay, and upgrades of existing calendar windows are not refused. The exception is an upgrade while windows from before 1970 are open, since their stored panes would no longer match.

**A bug of the fix** (`old-calendar-captures-cannot-be-verified`, found by a tester of the fixes, a model). The new property made the state look like another type, so captures of calendar windows that 0.3.0 had submitted could not be verified. It is now left out of that comparison, which `EarlierPlansTest` checks.

**Test.** `CalendarTest.daysBefore1970StartAtMidnightToo` fails on 0.3.0. The refusal has no test.

**Cost.** Up to about 2 kB more in the plan for each calendar operator, by estimate.
