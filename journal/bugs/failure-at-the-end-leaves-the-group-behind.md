# A failure as a job ends leaves its consumer group behind

**This is open.** Its case is `faults/known/brokers/failure-at-the-end-leaves-the-group-behind.sh`.

- **Found by** a model that reread the first landing's fix of `last-commit-never-reaches-group`. That fix had added a sentence to the manual which excused this, and the sentence is gone.
- **How it shows.** Kafka pauses as a job with `start=group` ends, and the node is then killed. The next job repeats 90 of 110 records.
- **Cause.** Only the tasks tell a source of a commit, and after the last one they tell it once. Nothing records whether that worked.
- **What would mend it.** The leader should tell each source as it publishes to each sink, again until that succeeds, and note it in the manifest before the pipeline counts as finished or stopped. Without the note,
  a later leader would move back a group that a successor has since advanced. A refusal by Kafka, as for a group with members, must stay a warning. This has not been tried.
