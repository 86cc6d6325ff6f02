# A row that was on time was selected as late

**Found.** An independent check, by a model, found it with `streams/on-time-row-is-selected-as-late.sh`. A row was both in an `OVER`'s results and among the late rows.

**Cause.** `CURRENT_WATERMARK` added 1 ms to give Flink's value, while the operators go by Reprise's own watermark.

**Fix.** It gives the operators' watermark.

**Test.** `LateRowsTest.currentWatermarkTellsLateRowsApart` had held the wrong answer, and now expects the row that is on time.

**Cost.** The value differs from Flink's by 1 ms, which the manual lists.
