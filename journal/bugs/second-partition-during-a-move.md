# A second partition that came during a move had late records

**Found by** a model that read the design of moves, which [admitted it](../swapping-tasks.md#choices).

**How it showed.** An input had one partition. A second came to an empty task while that was moving, and nobody looked for it until the commit. The first was read on meanwhile, so the second's first records were late.

**Cause.** An idle task that is away holds event time back, but not in an input of one partition. That partition's records are paced only while no other channel is awake, and results must not depend on moves.

**Fix.** Such a task tells all nodes that it is away, and no source reads until it has looked for partitions on its new node. A pause changes no result. It needs feature level 8.

**Test.** `MovesTest.norIsOneInTheSecondFileOfAnInputThatHadOnlyOne` had a late record without the fix.

**Cost.** The pipeline's sources pause while such a task moves, which [no longer lasts until the commit](../sources-move-before-the-commit.md).
