# Any parameter of a hosted job made `upgrade` ask

**Found by** a model that ran the checks of promises, before any release had it.

**How it showed.** Setting a parameter that only the last operator used needed `--keep-state`, if a hosted function lay before that operator. Release 0.7.0 did not ask.

**Cause.** The host holds `Method`s and calls `Pipeline.clock()`. The digest took the first for objects that hide what `define` put in them, and the second for a reading of parameters.

**Fix.** A `Method` counts by its text, and only `Pipeline.parameter` reads parameters. A job's global parameters, which only that mistake had covered, now count by their values.

**Test.** `OriginChangesTest.noParameterCountsWhereAFunctionOnlyHoldsAMethodOrReadsTheClock` failed for both without the fix. That a changed global parameter still asks was checked by hand, and has no test.

**Cost.** None that we know. A parameter of the hosted function itself still asks, since its records are not followed.
