# A purged crash stayed in the manifest

**Found by** the independent check of `review/`, by a model.

**How it showed.** With epochs of 800 ms, the record was in a change of the manifest 45 s after the purge.

**Cause.** The crash shared its change with an epoch's listing or commit, and such a change is kept with that epoch. The next attempt's reason quotes the exception, and could do the same. It also outlived a purge whose range ended between the crash and the restart.

**Fix.** Both entries wait for a change that no epoch keeps. A purge of a crash takes the restart that followed it.

**Test.** `LifecycleTest.aPurgedCrashLeavesTheManifestWhateverElseWasToBeWrittenThen` in the simulation, which failed first.

**What failed on the way.** Nothing. Changes that 0.5.0 wrote are not rewritten, since the protocol rests on their never changing.

**Cost.** A crash may take one more write of the manifest.
