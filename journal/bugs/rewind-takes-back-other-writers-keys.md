# Going back and repairs deleted other writers' keys from a topic

**Found by** the model that audited the known issues, by reading. Earlier fixes had named both as costs.

**How it showed.** `--tables rewind` on a topic that was written at least once gave tombstones to the keys of every other writer. `repair --apply` did the same to a key of another exactly-once pipeline whose groups had expired.

**Cause.** Both listed the writers that they knew to be others, and took the rest for their own.

**Fix.**

- A repair now lists its own producers, and takes any other for somebody else's. Kafka replaces a lane's producer id once its epochs run out, so the lane notes its earlier ids in a group (`LaneProducers`).
- A rewind leaves a key alone if its last message is a stranger's. That is a message with no `reprise-id`, one whose `reprise-family` differs, or one in a transaction of a lane that has another family's mark. Only at-least-once messages with a key get that header, since nothing else says whose they are.

**Rejected, on paper.** A header on every message would be exact and simpler. It costs about 40 bytes a message, and changes what every consumer sees.

**What is left.** A rewind can't take the repair's rule. Its purpose is to take back what deleted forks and lost histories wrote, and those leave no list of their producers. So a message that has an id and no family, or whose producer no group names, has a twin that is the family's own and must go. The command still asks for `--tables rewind` before it touches those.

**Tests.** `RewindIT.aRewindOfASharedTopicLeavesTheKeysOfOtherWriters`, whose last check is what is left, and the case `forgotten` of `RepairsIT.anotherWritersMessageGetsNoTombstone`. No test has Kafka replace a producer id.

**Cost.** A lane reads its group once more as it takes over. A rewind reads the topic's batches once more if another family has marks there. A repair leaves its tombstones to the user if the pipeline's own groups have expired, or its id was replaced under 0.7.0. None was timed.
