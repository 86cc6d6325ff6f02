# A log that starts with another's banner asks

**Found by** a tester of the followed files, a model. It is open, and no fix was built.

A file with no records, such as a CSV header alone, is no sign that another extends it. But a banner is a line that the input gives to the pipeline, as a record or a dead letter.
So the two logs look just like a file of one record and a longer copy of it, and reading both would repeat that record. Only the owner knows which it is, and `copies=new` says so once for all.

**Case.** `faults/known/tools/log-with-a-banner-asks.sh`.
