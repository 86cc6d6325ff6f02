# A server that refused requests got 15 times as many

**Found.** A model found it in the study of a fleet's storm, with one of four servers answering 503.

**Cause.** Uploads, leaders' jobs and the SDK each repeated requests at their own pace, and a job repeated its calls to the healthy servers too.

**Fix.** Every try passes [one gate for its server](../one-gate-for-each-server.md).

**Test.** `RequestBudgetTest`, and `S3FaultsTest.storesOnARefusingServerShareOneBudgetOfRequestsThatAProbeNeedNotWaitFor`.

**Cost.** After an outage, the first request may wait for a quarter of its length, and 2 s at most. While a server fails, a call may take 10 s to say so.
