# A slow rename on S3 doubled records in silence

**Found by** the independent check of `admitted/`, by a model.

**How it showed.** An object was copied, and its original was deleted 10 s later. Its record was published twice, and nothing said so.

**Cause.** A copy under another name is new input. Take two histories in which an equal object appears: in one it is a second batch, and in the other its original is deleted at a later time T. The bucket is the same in both until T. A reader must publish the batch at some time, and for any such time there is a later T. So no reader avoids the repeat unless it asks about every equal object.

**Fix.** The repeat remains, and the silence is ended. When an object that was read goes, `SlowRenames` looks for a later one of its length with its ETag, or else compares the start and end of the four newest. It logs the pair, and names it in `status` for an hour of that attempt.

**Test.** `ReplacedFileTest.aCopyIsNamedOnceItsOriginalGoesHoweverLateThatIs`, which failed first.

**What failed on the way.** The first version read each candidate for each deletion, which would have stalled a task when a feed of fixed-width objects is cleaned. It now uses the listing's cached starts. A copy with another ETag is missed if four later objects have its length.

**Cost.** A feed whose batches really are equal shows the notice whenever an older one is cleaned away.

## An independent check

A model that did not write the above tried to refute it, by reading the code. It ran nothing. **The argument holds.**

No trait of the copy can help, since a producer may make its second batch by `CopyObject` too. The two histories are then the same requests until T, so versions, notifications and access logs are the same as well. Holding the copy until its original goes starves a feed that has no cleaner.

The deletion is the first evidence, and it is used, also across a restart. The notice leaves `status` at the next restart, and then only the node's log has it.

## Release 0.7.0

A feed now [declares](../declared-feeds.md) whether its files are batches or logs, and a file in doubt asks.
