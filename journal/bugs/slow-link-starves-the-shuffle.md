# A slow link starved the shuffle

**Found by** a tester of the second landing, a model. The fix for slow records had caused it.

**How it showed.** With a round trip of 400 ms between nodes, a pipeline moved five records a second.

**Cause.** A queue was held to what its consumer had granted in 250 ms, so a late grant looked like slow work.

**Fix.** That span is at least twice the quickest time in which a batch was granted.

**Test.** `QueueLimitTest`, whose second assertion shows the result without the timing.

**What failed on the way.** A second's span for every remote queue broke the limits of `SlowConsumerTest`.

**Cost.** None was measured. The bug is only partly mended: a link that turns slow during an attempt still starves. That needs the link's own round trip, or a grant that says how long its consumer was idle.
