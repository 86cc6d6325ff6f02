# A pipeline of 0.2.0 went on publishing an ignored field, unremarked

Script: `known/ignored-field-still-published.sh`.

**Found by** the project's own documents, which admitted it.

**How it showed.** After the nodes were upgraded, a field marked `@JsonIgnore` was still published, and `status` said nothing.

**Cause.** Only new code is checked for annotations.

**Fix.** As an attempt starts, its last source task looks for annotations that would hide a part of an output. `status` names the first as the
pipeline's problem until the code is upgraded. This also covers bundled annotations, which 0.3.0 accepted.

**The field was still published.** To leave it out would change the lines, and the schema, that readers get, for an annotation that may be meant for
the program's REST API alone. To stop would break the rule that running pipelines carry on. Only the owner knows which is meant.

**Test.** `ForeignFieldsTest.codeThatAnEarlierReleaseAcceptedSaysWhatItFailsToHide`. It calls a new method, so it was not seen to fail. Only the
script covers the way from there to `status`.

**What failed on the way.** Nothing.

**Cost.** Such a pipeline always has a problem, which hides any of its housekeeping until it is upgraded.

## A stop was tried, and undone

A word in `status` mends no leak, so ed3461db had such a pipeline fail as it opens, until it was upgraded. That worked on real processes, and the upgrade lost nothing. It was undone, because the round's rule is that running pipelines
carry on, and this one would be down from the upgrade of its nodes until its own. The case stays open.

## Leaving the field out of new epochs

Replay is no obstacle. A `Rule` could have new epochs leave the field out, while old captures replay as recorded. The readers are the obstacle, since the field has been in every line, and a missing field is an error.
We gave the two lines `{"locker":1,"combination":"a"}` and `{"locker":2}` to a second pipeline on real processes. It failed on the second with `field combination: it is missing`, and restarted again and again.

So leaving it out would stop a running pipeline too, and one that may have another owner. Where the field may be null, that reader would go on with a wrong value, and a published line can't be taken back. A CSV header and an Avro or Parquet schema
would change in the middle of an output as well. A node can't see who reads an output, so each of the three choices breaks somebody: publishing, leaving out and stopping. It keeps to what the pipeline has always done, and `status` asks the owner. Nothing was built.

## It now waits for its owner

Of the three choices, only a stop does nothing that can't be undone, so we took it and gave it a way on that needs no build. Each task checks its own outputs as it opens (`IgnoredFields`).
The owner either upgrades to code without the field, or names the output in `reprise.publish-ignored`.

Holding only the publishing was dropped on paper. The epochs that committed meanwhile would have the field in their staged lines, so an owner who wants it hidden would have to lose them. An at-least-once sink would not be held at all.

`OldPipelineTest.anIgnoredFieldIsPublishedOnlyOnceItsOwnerSaysSo` replaces the case. The cost is that such a pipeline is down from the upgrade of its nodes until its owner chooses.

## Late records still leaked

An independent check, by a model, found that both this check and the one of new code walked only the steps behind an operator's results. On real processes, `submit` accepted a pipeline whose `lateTo` output had an ignored field, and a pipeline of 0.2.0 went on publishing one.
The same walk let a Protobuf output of late records drop unknown fields. All three now use `Stage.sinks`, which has the late steps too. `LateOutputFieldsTest` covers windows, sessions, `inTimeOrder` and both sides of a join.

A fork, and an upgrade that allowed another output, stayed held. A permission that was given under 0.4.0 carried over.

## Epochs that the old release left unpublished

Tasks were held, but the leader still published up to eight epochs that the old release had committed. Such an epoch has no token, so `OldEpochCheck` now looks at the code that made it, and holds that output until the newest version allows it.
Staged lines can't lose a field, so the way to hide them is a redirect to a private place. Code that can't be defined counts as unknown, and waits too. `OldPipelineTest.soIsOneInAnEpochThatAnEarlierReleaseCommitted` has a running, a drained and a cancelled pipeline.
