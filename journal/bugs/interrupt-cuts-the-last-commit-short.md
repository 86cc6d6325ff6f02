# A job's last offsets sometimes never reached its consumer group

**Who found it.** The project's own `KafkaIT.theGroupIsGivenAJobsLastCommit`, which failed in one of four whole runs at the first landing. That landing's notes called the cause unknown.

**How it showed.** The group stayed at offset 0 after a job had finished, so the next job with `start=group` would have repeated it.

**Cause.** Two fixes of the first landing met. One has a source task clear the interrupt that stops it, and then tell Kafka of the last commit. The other sends that interrupt from another
thread, since it can block on a hung read. So the interrupt could come after the clearing. It ended the wait for Kafka's answer, and the client was closed with the call under way.
The same closing also dropped a call that took more than 2.5 s. The node's log of the failed run was not kept, so which of the two struck there is not known.

**Fix.** A task that closes its source first waits for any interrupt that is on its way. Kafka's client is closed when the last call ends, however long the task waited for it.

**Tests.** `OwnSourceTest.theInterruptThatStopsItsTaskDoesNotCutItsClosingShort` holds the interrupt back until the source closes. Without the fix it failed with "Expecting value to be false
but was true". `GroupOffsetsTest.theClientStaysOpenForALastCallThatIsSlow` needs the new argument, so it was not run on the old code.

**Wrong guesses.** The quotas that other tests set on the same broker, and a `Stop` that lacked the commit. Neither was so.

**Cost.** A client of Kafka can outlive its task by its API timeout, which is 20 s by default, or by twice that if a call was already under way.
