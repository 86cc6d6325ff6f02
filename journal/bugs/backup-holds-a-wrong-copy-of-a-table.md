# A backup held a wrong copy of a table

**Found by** the independent check of the operator's tools, a model, after 0.7.0.

**How it showed.** Going back trusted a backup's copy in three cases, and gave no warning.

- The table had lost epochs in a failover as it was copied. A later restore deleted those epochs' rows for good.
- The pipeline had been cancelled, and a fork had written on. A second fork kept the first one's wrong rows.
- A decimal 12345.67 in a `real` column came back as 12345.7. Longs in float columns, and nanoseconds in text columns, were rounded too.

**Cause.** Nothing proved a copy. Its epoch came from the leader and not from the place, nobody asked who else had written, and PostgreSQL's casts chose how many digits to keep.

**Fix.** The node asks the place for its last epoch before and after it reads the rows, and refuses if that is behind what the place had confirmed. A topic is judged by its mark. The epochs that are added to the copy begin where the place stands.
A copy is neither taken nor used if it has a relative's mark from after its epoch. The copies of 0.7.0 have those marks too, so the wrong ones are passed over. A relative that sends at least once leaves no mark, so its manifest is asked instead.
Floats are read through their own text, and text columns are not cast. A value that the session's settings would round is made to fit no field, so it costs the copy.

**Options.** Refusing every copy with another fork's mark is simpler, and needs no clock. But a mark stays for ever, so a pipeline that had once stepped back over a fork's rows would never get a copy again. Commit times decide for a pipeline that has not ended, and for one that has, the mark is enough.
Setting `extra_float_digits` for the read would change the table's checksum, which is made of the same text, so we test each float instead.

**Tests.** `GoingBackModelTest.oneMishapLeavesTheRowsThatTheSurvivingHistoryWrote` failed with wrong rows for all three kinds of backup. `HeldValuesTest` has each scalar type in each kind of column.

**Cost.** Some backups warn that they have no copy. Two more questions for each table. An old copy that lacks epochs, is rounded, or has an at-least-once fork's rows can't be told from a right one. A topic whose mark has expired is still copied on the leader's word.
