# `status` left out a pipeline that had no leader

**Found by** a model that [pushed the fleet](../the-fleet-at-its-limits.md#an-independent-push).

**How it showed.** `status` once listed 399 of 400 pipelines, and gave no sign of it.

**Cause.** The controller named only pipelines that had a leader or rested. A new controller appoints none while the last one's choice is still reading the manifest, which can take long.

**Fix.** The overview also names the pipelines that wait for a leader, and `status` asks the controller for them. If no leader comes within its usual minute, it lists the pipeline with that as its problem. Release 0.7.0 ignores the new field, and its controllers still leave such pipelines out.

**Test.** `StatusInAChangeTest.aNewControllerNamesAPipelineWhoseLeaderIsStillLoading` and `StatusRoundTest.pipelinesThatWaitForALeaderAreListedWhetherOrNotOneComes` failed without the fix.

**Cost.** `status` and the metrics now wait for such a pipeline, as they do for one whose leader has just been appointed.
