# Abandoned pages shut the console, and a half-closed scrape got nothing

This also covers `half-closed-scrape-gets-nothing`. Both were found by the tester of the operator's tools in the third landing, a model. Earlier fixes caused them.

| How it showed | Cause | Fix | The test's failure |
|---|---|---|---|
| After four reloads of a slow page, every page was a 502. | Nobody learnt that a caller had gone until there was something to write, so its JVM kept one of the node's four places. | A closed connection interrupts its page, which ends the query, and the node then ends the JVM. | `WebServerTest.aPageIsGivenUpWhenItsCallerHasGone` and `IsolationIT.aQuerysProcessEndsWhenItsCallerHasGone`: `to be completed within` |
| `nc -N` got no metrics. | The server hung up at the end of its input. | It answers first. | `WebServerTest.aCallerThatHasShutItsSendingSideIsAnswered`: `but was: ""` |
| A broken pipeline's key page blamed the heap. This was a lead of that tester. | The JVM's exception was discarded. | It leaves its message for the node. | `QueryProcessTest`: the message was `the query's process on the node exited with` |

**What failed on the way.** The first two pull against each other, since a caller that has gone and one that has shut its sending side look the same. So the server sends such a caller `102 Processing` each second, and a write that fails tells.

**What remains.** HTTP/1.0 has no interim answers, so a query that such a caller abandons runs to its end, for up to ten minutes.

**Cost.** One more thread for each query's JVM. Not measured.
