# A slow link starved the shuffle

**Found by** a tester of the second landing, a model. The fix for slow records had caused it.

**How it showed.** With a round trip of 400 ms between nodes, a pipeline moved five records a second.

**Cause.** A queue was held to what its consumer had granted in 250 ms, so a late grant looked like slow work.

**Fix.** That span is at least twice the quickest time in which a batch was granted. Whenever the queue is at its least, the longest silence between grants takes that time's place, so a link that turns slow is noticed.

**Test.** `QueueLimitTest`, whose second assertion shows the result without the timing.

**What failed on the way.** A second's span for every remote queue broke the limits of `SlowConsumerTest`, and so did taking a short queue's whole delay for the link's.

**Cost.** A queue must shrink before it learns that its link has turned slow, and then grows again over many round trips.
