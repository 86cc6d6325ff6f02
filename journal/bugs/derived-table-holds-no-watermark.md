# Tables and ended inputs held the wrong watermarks

**Found by** a tester of the core, a model, before this round's first landing.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `derived-table-holds-no-watermark` | A window closed without waiting for a timed table that had been made with an untimed one. | A table counted as untimed if anything upstream of it was, even another table. | Only the inputs whose records reach it count. |
| `new-table-is-empty-for-due-records` | After an upgrade swapped a table, 1,024 records found it empty. | A task restored one watermark for all channels, and fired what was due before it took any batch. | After any start, timers wait until each table that holds the watermark has reached the restored one, or is idle. |
| `ended-table-given-live-input` | A table that had ended was given a live input, and never again held its reader back. | The table's operator restored the end as its watermark. | A table's operator starts with none. |
| `idle-input-holds-windows-of-an-ended-one` | A quiet live input kept all the windows of an ended one open. | With the rest idle, the watermark was the highest of the idle channels alone. | It counts the ended ones too. |

In the last, a channel that ended at a time in the future is left out. A file of tomorrow's bookings would otherwise make a day of live records late after their first quiet minute. All four are choices of causes, so old captures replay as they were.

**Test.** `StartingTimeTest` has the first three, which fail on 0.3.0, and `WatermarksTest` the last.

**Bugs of the fix,** found by testers of the fixes, both models:

- `half-timed-table-holds-windows-for-ever`. The first version had a table hold its readers if any of its inputs was timed. One that also had a busy untimed input never got a watermark, and held them for ever. A table with any untimed input again holds nothing back. `StartingTimeTest` has it.
- `ended-table-makes-records-late`. The first version counted an ended table's newest row, so the watermark leapt to it when the live input fell idle. Tables are now left out. `WatermarksTest` has it.
- `try-diverges-after-a-resume`. `try` still started a table at its snapshot's watermark after a restart, so unchanged code seemed to differ. It now starts where the log says. `RestartedTableTest` covers it.

**Cost.** After a restart, timers that were due wait for a timed table's input to be opened. Not measured.
