# An old leader stranded a namesake's capture

**Found by** a tester of the core, a model.

**How it showed.** A leader was paused while its pipeline was cancelled and purged, and another took the name. When it woke, one epoch of the new pipeline stayed pending for good, and `stop` hung.

**Cause.** A node acts on any leader's word of which logs are wanted, since epochs only rise. But a new pipeline's start again, so the old leader's last epoch ruled them out.

**Fix.** Attempts do go on rising. A history now rules out nothing of an attempt that it has not begun.

**Test.** `StaleWantedLogsTest`.

**Cost.** The message has one more optional field. A leader of 0.5.0 that had itself seen the pipeline end does not send that, and could still do this during a roll.
