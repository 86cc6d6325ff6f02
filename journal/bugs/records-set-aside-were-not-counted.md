# The records that `sendTo` set aside were not counted

**Found** by a tester of release 0.7.0, a model.

**How it showed.** A client refused 17 of 100 records, and only the node's log said so.

**Cause.** Shares are sent on several nodes, and again after a fault, so no one of them has a count.

**Fix.** Each record is one file, whoever sends it and however often. The leader counts the pipeline's files after it publishes, for `status` and the metric `refused_records`. A record that someone has dealt with and deleted counts no more.

**Test.** `SendingIT` waits for the count.

**Cost.** A listing of the folder at most every 3 s, and for at most a fiftieth of the time.

The same row said that `repair --apply` writes nothing to such an output. That stays so, and is in the guide: its records have no key, so nothing could take one back.
