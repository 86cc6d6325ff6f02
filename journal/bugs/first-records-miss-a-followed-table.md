# The first records missed a broadcast table that was followed

- **Found by** the independent check of the manual's caveats, a model, with `wild/first-records-miss-a-followed-table.sh`.
- **How it showed.** Of 1,000 payments by blocked cards, over 990 passed, though the rules were all there at the submission.
- **Cause.** Readers' inputs waited only for what was bound to end.
- **Fix.** From `Rule.FOLLOWED_TABLE_WAIT` they also wait for a commit in which each followed input of the table is loaded. A coordinator says that, as `postgres-cdc`'s does after its snapshot. For any other input, `FirstBacklog` waits until each partition that the task first found has been caught up with once, and the task's snapshot says `loading` until then. The barrier of that commit has taken the rows to every copy.
- **Test.** `TableWaitTest.recordsFindWhatAFollowedTableHadAtTheStart`, with restarts and rescales. Its older test of random wirings shows that none waits for ever.
- **Options.** The ends at the submission can't be stored without a new method for every connector. The snapshot says "loading" and not "loaded", so that a pipeline from 0.7.0 does not pause when the level is raised.
- **Cost.** The first records come two short epochs after the table is loaded, and not at all while its input can't be read. A table that `rate=` keeps from ever catching up needs `awaited=false`.
- **What remained** was [mended later](table-readers-miss-due-timers-and-open-transactions.md).
