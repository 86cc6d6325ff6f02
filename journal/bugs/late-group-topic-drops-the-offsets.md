# A job's last offsets were dropped if Kafka could not make its topic of offsets just then

**Found by** testers, models, in the code. Our fix of `no-group-coordinator-holds-a-job`, in [failure-at-the-end-leaves-the-group-behind](failure-at-the-end-leaves-the-group-behind.md), caused it.

**How it showed.** On a cluster that had never had a group, and whose controller was paused, the last step of a job returned without the group having its offsets. For the default group, it did not even try.

**Cause.** A missing `__consumer_offsets` was taken to mean that there could be none.

**Fix.** The offsets stay owed if the brokers are as many as `offsets.topic.replication.factor`. Brokers that will not tell that setting are treated as before.

**Test.** `NoGroupsIT.aGroupThatCannotExistYetIsStillOwedItsOffsets` first failed with "Expecting code to raise a throwable". It names its group, so the default group's change has no test that fails without it.

**Cost.** Two more requests at a job's end, only while that topic is missing.
