# A parallel sink's skip went unnoticed if the leader stood in for its node

**Found by** a tester, a model, in the code. It was staged only in a unit test.

**How it showed.** If a node did not answer, the leader sent its shares itself, and ignored the answer that the sink had passed over them. After a restore, such an epoch would count as published.

**Cause and fix.** `ConnectorSink` looked for that answer only among the nodes'. It now looks at its own too.

**Test.** `ConnectorSinkTest.sharesThatAreSkippedCountEvenIfTheLeaderStandsInForTheirNode` failed without the fix. **Cost.** None.
