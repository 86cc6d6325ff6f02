# A window behind timers depended on the speed of reading

**Found by** a tester of the core, a model, in landing 3.

**How it showed.** On one ordered file at parallelism 1, a `process` with timers fed a window that kept its last record. Read fast, the window had other results than read slowly.

**Cause.** The pacer kept the order of all keys' results only if the next operator was a `process`. Otherwise a piece ran on past other keys' due timers. A window merges in order of arrival, so it sees that order too, and so do sessions, joins and tables.

**Fix.** An operator of one task whose timers give results between those of its records keeps their order for any operator that takes them. It is a choice of causes, so old captures replay as they were.

**Test.** `BeforeARecordTest` failed for a window, a session and a join. `SameResultsTest` and `RealRunTest` have these shapes now too.

**What failed.** The seeded test can't show the tester's case by itself: its code has no jar, so it is cut at every time anyway.

**Cost.** Such an operator handles and records a piece for each new time. With one partition, its records wait for all due timers, and so does a barrier behind them, as was already so before a `process`. Neither was measured.
