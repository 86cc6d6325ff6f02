# A purged record stayed in the node's log

**Found by** the independent check of `roles/`, by a model.

**How it showed.** A record that could not be decoded was in the log after a purge and a restart.

**Cause.** The task logged the record, and both it and the leader logged the exception's message. Sinks' failures and the background audit's divergences could quote records as well.

**Fix.** `Thrown.withoutRecords` keeps classes and frames. It keeps a message only if that is interned, as constants are. The task sends that text to the leader in an optional component of `Report.Failed`. Between events, I/O errors keep their messages, since they name files and brokers.

**Test.** `ErasureTest.theLogHasACrashsPlaceButNotItsRecord`, which failed first. It sees the task's entry. Only the script sees the leader's, and nothing tests the sinks' or the audit's.

**What failed on the way.** Dropping every message was the first plan. The older case `snapshot-error-hides-the-crash.sh` needs a constant message in the log, and so do operators. Code that interns a record's text and throws it as a whole message would still have it logged.

**Cost.** After an outage of a connector's output, the log no longer says what the server answered. Only `status` does, while it lasts.
