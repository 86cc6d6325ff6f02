# Any user of the machine could read a directory store

**Found by** the check of what the known issues leave out, which a model ran on 0.6.0.

**How it showed.** Under a umask of 022, captures, state and staged output had mode 644. So had a repair's folder and a trial's corrections.

**Cause.** Only `private/` was given a mode.

**Fix.** A directory store gives other users no access to any object under `pipelines/`, also in a backup. A repair's folder and a file of corrections are their user's alone, as bundles were already. Output goes by the umask, since others are meant to read it.

**Test.** `DirectoryStoreTest` and `SideEffectsIT`. The shared script showed the bug on 0.6.0.

**What was not built.** Closing the store's top folder would also cover old files. But that folder may be a mount point, or hold other people's files, and the folders below it are removed whenever they are empty.
