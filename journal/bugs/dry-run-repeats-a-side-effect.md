# `apply --dry-run` had a pipeline's side effects

**Found.** The independent check of the product's guards, a model, found it with `dry-run-repeats-a-side-effect.sh`. A function that opened its report as it was made overwrote production's file.

**Cause.** A dry run defines both jars, with production's parameters, and only `--try` confined the process.

**Fix.** A dry run is confined too. The other commands that define a jar unconfined all deploy it, and the guide to security now lists them. `check` only makes an instance of the class, with no parameters.

**Test.** `SideEffectsIT.aDryRunDoesNotRepeatWhatDefiningThePipelineDoes` failed without the fix.

**Cost.** The script passes by a refusal: the dry run of such a jar exits with 3, unless it has `--allow-io`.
