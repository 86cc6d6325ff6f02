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

## The pipeline now stops

A word in `status` mends no leak. A field that has been published can't be taken back, while a stop loses nothing. So each source task now fails as it opens if an output has an annotation that says outright to leave a
field out of JSON, such as `@JsonIgnore`, and the error names it. One that only may hide something, such as `@JsonView`, still gets the word in `status`. Leaving the field out stays set aside, since its readers would lose it in silence.

**Test.** `ForeignFieldsTest.suchCodeStopsIfAnAnnotationSaysOutrightToLeaveAFieldOut`. It calls a new method, so it was not seen to fail, and only the script covers the call from the source's task. One run on real
processes went on from the stop: `upgrade` was accepted, the waiting record was published once without the field, and `audit` found every epoch identical.

**Cost.** This is an exception to the rule that running pipelines carry on. Such a pipeline is down from the upgrade of its nodes until its own.
