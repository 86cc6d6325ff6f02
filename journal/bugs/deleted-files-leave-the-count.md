# The count of input records fell, and `status` named a drained node

- **Found by** three independent checks, all models: that of upkeep with `deleted-files-leave-the-count.sh`, of formats with `records-counter-falls-when-files-go.sh`, and of the promises with the steps `status-names-a-drained-node`.
- **How it showed.** Deleting a file that had been read took its records out of `status` and of the counter `source_records_total`. Between attempts, `status` listed the last attempt's nodes.
- **Cause.** The count was the sum of the positions, and a deleted file has none. The nodes came from the manifest, whether or not tasks ran.
- **Fix.** At each commit, `History.departedRecords` takes up the difference between what the sources read and how the positions moved. A restored epoch starts it again from 0. Nodes are named only while tasks run, or once the pipeline has ended.
- **Tests.** `StatusTest.theRecordsOfADeletedFileStayInTheCount` failed with "expected: 1000L but was: 0L", and `noNodeIsNamedWhileNoTaskRuns` with "Expecting empty but was: [127.0.0.1:46609]".
  The second stops a pipeline; the drain with a store that is away was not staged. `StepBackTest` had waited for the count to fall, and now waits for the same sum of positions.
- **Cost.** One more field in a summary of version 4. What a pipeline of an earlier release had already lost from its count stays lost.
