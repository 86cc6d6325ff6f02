# A failure as a job ended left its consumer group behind

Script: `brokers/failure-at-the-end-leaves-the-group-behind.sh`.

- **Found by** a model that reread the first landing's fix of `last-commit-never-reaches-group`.
- **How it showed.** Kafka pauses as a job with `start=group` ends, and the node is then killed. The next job repeated 90 of 110 records.
- **Cause.** Only the tasks told a source of a commit, and after the last one they told it once. Nothing recorded whether that worked. `stop` and `cancel` had the same flaw.
- **Fix.** With the first attempt of a pipeline that has a connector for an input, the leader writes `CursorsOwed(true)`. Once nothing more can commit, `LastCursors` calls the new `Connector.settle` until it returns, and
  writes `CursorsOwed(false)`. Only then has the pipeline finished, stopped or been cancelled. Kafka's `settle` moves no offset back, so a late call can't undo a successor's work. A refusal stays a warning.
- **Tests.** `LastCursorsTest`, in the simulation. Before the leader used `LastCursors`, its three tests failed with "expected: ENDING but was: FINISHED", "expected: ENDING but was: STOPPED" and
  "Expecting actual not to be empty". `KafkaIT.settlingMovesAGroupOnlyOnAndFailsOnlyIfKafkaIsAway` needs the new method, so it was not run on the old code.
  `KafkaIT.theGroupIsGivenAJobsLastCommit` no longer waits for the offset after the job has finished.

**What a tester of the fix, a model, then found.** `no-group-coordinator-holds-a-job`: a lone broker with Kafka's default of three replicas for groups' offsets serves records and has no groups, and a job on it never finished.
Now nothing is owed if the broker has no `__consumer_offsets`. For a group that the URL names, that is believed only after a try has timed out, since a new cluster makes the topic when it is first asked.
`NoGroupsIT` first failed with "Expecting code not to raise a throwable".

That went too far: see [late-group-topic-drops-the-offsets](late-group-topic-drops-the-offsets.md).

**Designs that were dropped unbuilt.**

| Design | Why not |
|---|---|
| Note that the input was told, and not that it must be | Every pipeline that an earlier release had stopped or cancelled would tell again, perhaps to a Kafka that has gone. |
| Have the leader open the source and call `committed` | A user's source may count on its partitions being open then, and a job would never finish if it threw. |
| Keep trying after a `cancel` without end | There would be no way to end a pipeline whose Kafka has gone for good. It gives up after ten minutes. |

**What is left.** A user's connector gains nothing until it implements `settle`. The tasks' own calls can still move a group back, as they must after a step back. So a node that is paused between a commit and that call, and
wakes after the job has finished elsewhere, could still do so. That was not staged.

**Cost.** While Kafka is away, a job does not finish, and `stop` and `cancel` take one of its timeouts, 20 s by default, to say so. Each end opens one more client. Not measured.
