# `spreading` swallowed late records, and could not read a table

Scripts: `operators/spreading-swallows-late-records` and `operators/spreading-cannot-read-a-table`.

**Found by** the independent check of operators, a model.

**How it showed.** Just after an upgrade added `spreading`, five late records were counted as one, and none reached `lateTo`. And a window whose aggregate read a broadcast table crashed for ever once it was spread.

**Cause.** The new `NAME-hot` started with no watermark, and could stay behind the window's. It added late records up, and the window dropped the total. It also has no copy of the window's tables.

**Fix.** A new `NAME-hot` starts at its window's restored watermark. If the window reads a table, `NAME-hot` passes each record on, which is part of the rule `PANES`.

**A bug of the fix** (`spread-table-reader-does-not-replay`, found by a tester of the fixes, a model). The shortcut for a pane that is in memory still added records up, so a `NAME-hot` with a pane from 0.3.0 did not replay. It now declines. Only the script covers that.

**Test.** `StartingTimeTest.lateRecordsAreNotAddedUpJustAfterSpreadingBegins` and `HotKeysTest.anAggregateMayReadATable` fail on 0.3.0.

**What was set aside.** Giving `NAME-hot` the tables adds ports to the plan, and a running pipeline that reads a table only in its result function would then not restart.

**Cost.** A window that reads a table gains nothing from `spreading`. Not measured.
