# The role `status` was shown the parameters of a repaired pipeline

**Found.** A tester of [the last fix](status-role-sees-a-token.md), a model, found it with `status-role-sees-a-repaired-pipelines-parameters.sh`. After `repair --apply`, `status --json` had every value twice.

**Cause.** A repair notes the parameters from before and after it beside the code's name, so that `apply` can refuse a relapse. Only the pipeline's present parameters were hidden.

**Fix.** Roles that may not see values don't get that note. `apply` reads it from the manifest.

**Test.** `SubmissionTest.hidingParametersAlsoHidesThoseThatARepairHasNoted` failed without the fix.

**Cost.** For holders of `status` and `operate`, `status --json` lacks `mended`.
