# A flag that the code left set failed every attempt

**Found by** the independent check in `stress/`, a model.

**How it showed.** A function left its thread interrupted. Once its state had to wait for the store, every attempt failed, with no crash to fetch.

**Cause.** The flag was cleared only after a batch, and the state's waits within one took it for the end of the task.

**Fix.** A task's thread tells `Interrupts` how to know that it is stopping. Until then, the waits for state and for room to upload begin again after an interrupt. A replay does the same.

**Test.** `UnrulyCodeTest.itAlsoFinishesWhenItsStateMustWaitForTheStore`, which failed with `UncheckedIOException: interrupted while waiting for state to be written`.

**What failed on the way.** Redirecting `interrupt` was dropped on paper, since the JDK makes that call too, as in `Future.cancel`.

**Cost.** None that we know of. Not measured.
