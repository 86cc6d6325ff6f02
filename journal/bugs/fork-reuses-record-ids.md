# A fork gave new records the ids of old ones

**Found by** the tester of clients and connectors in landing 5, a model.

**How it showed.** A pipeline was cancelled and carried on by a fork in the same place, twice. A sink that skips the ids that it has kept 127 of 200 records. Release 0.3.0 does the same.

**Cause.** An id holds an operator, a task, an attempt and an epoch, and every fork began with attempt 1 and epoch 1.

**Fix.** A fork already takes a numbered note in its family's line. Fork N now numbers its attempts from N million and one, and a manifest's first attempt may have any number.
The form of ids is unchanged, as are the ids of existing pipelines. Pipelines from earlier releases have no family, so their forks all share one line, in `cluster/forks/`.

**Test.** `ForkTest.noTwoRelativesRunAnAttemptOfTheSameNumber`, which failed with "Found duplicate(s): [1L, 2L, 3L]".

**What we set aside.** Starting just beyond the parent's attempt fails for siblings, and for a parent that runs on. The pipeline's name in the id would change the form that commands parse.

**Limits.** A family's numbers come round after 9,000 forks, and a pipeline that restarts a million times runs into the next fork's. Pipelines that were submitted separately still give the same ids.
A restored store gives a lost fork's number again, as it does with attempts and epochs.

**Cost.** A fork's ids and file names are six characters longer, and its `attempts_total` does not begin at 0. The request to submit has one more field.
