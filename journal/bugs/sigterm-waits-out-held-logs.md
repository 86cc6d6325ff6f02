# A node that was told to stop sat on its logs

- **Found by** a tester of fixes, a model, in landing 4. It was a regression from [the holding of aborted logs](capture-delays-records.md), whose last change widened it.
- **How it showed.** A store paused for 4 s, and was then well. Three seconds later the node got `SIGTERM`. It idled through its 20 s, and three committed epochs became gaps.
- **Cause.** A log that seems hopeless is held for 32 s, which is longer than a node waits to stop. On a distant store, the latency of a small upload also passes for a narrow link.
- **Fix.** Once a node is leaving, a hold lasts a second.
- **Test.** `CongestionTest.aNodeThatIsLeavingHoldsItsLogsOnlyBriefly`, which fails with the shorter hold taken out again. Only the tester's script shows that `SIGTERM` reaches the queue.
- **What remains.** A node that is killed during such a hold still loses the captures that were waiting.
- **Cost.** On a link that is truly narrow, a leaving node's tries can delay records for those 20 s.
