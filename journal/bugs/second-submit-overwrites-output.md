# A name with a leader was taken for a pipeline

This also covers `refused-submit-takes-name`, `killed-fork-takes-name` and `killed-fork-leaves-state`.

**Found by** the independent checks in `protocol/`, `promises/` and `stress/`, all models.

**How it showed.** A refused `submit` was accepted 15 s later, and replaced a published file. After an interrupted fork, its name was "taken", and its copies of state could not be purged.

**Cause.** The controller gives a leader to every folder under `pipelines/`, and a command stores its jar before its checks end. The client took a leader for a pipeline, and so skipped the check of the folder.

**Fix.** The client asks the manifest. `purge` of a name without one deletes the copies there.

**Test.** `ForkTest.whatAnInterruptedCommandLeftTakesNoNameAndCanBePurged`.

**What failed on the way.** Collecting such copies by age was dropped, since a client that was only paused may still ask for its fork. So they stay until they are purged.

**Cost.** One read of a manifest.
