# The command of 0.5.0 crashed on a new script

**Found by** the independent check in `releases/`, a model.

**How it showed.** `upgrade` threw `NoClassDefFoundError`.

**Cause.** `Scripted.parts` used a class that 0.5.0 lacks. So did a user's aggregate.

**Fix.** The new facts have a method of their own, which 0.5.0 never calls. An aggregate falls back to the old codec there.

**Test.** `PipelineFileTest` holds `Scripted.Part` to its released form. Only the script runs 0.5.0.

**What failed on the way.** Nothing.

**Cost.** None.
