# A `wait` that began during a restart gave up

**Found by** the third landing's check of the promises, a model.

**How it showed.** All nodes were down for 12 s. A `wait` that began meanwhile exited with 4, though the job then finished.

**Cause.** It was patient only once it had reached the cluster, so that it would not hang on one that is switched off.

**Fix.** Until then, it now waits as long as the last node's pulse is under ten minutes old. A cluster that stopped before that, or never ran, is still reported at once, and so is a copy of a store.

**Test.** `RouterTest.aWaitThatBeginsDuringARestartKeepsTrying` first failed with "Accept timed out".

**Cost.** A `wait` just after `cluster down` warns, and takes up to ten minutes to fail.
