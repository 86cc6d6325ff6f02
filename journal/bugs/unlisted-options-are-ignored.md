# Options were accepted and ignored

Script: `functions/unlisted-options-are-ignored.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** A column that was to be encrypted was written in plain text.

**Cause.** Each connector passed over whole prefixes of options.

**Fix.** `TuningOptions` names those that only tune. Others are obeyed, or refused, since encryption and Avro's compression would be new features.

**Test.** `TableOptionsTest` checks that each option changes the pipeline, is refused, or is on the manual's list.

**What failed on the way.** Nothing.

**Cost.** Scripts must drop options that did nothing.
