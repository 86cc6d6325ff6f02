# A key's rows lost their order

**Found by** the independent checks of scripts and of outside systems, by models. The cases were `last-row-after-a-shuffle-is-not-the-last.sh`, `changes-with-no-key-are-read-out-of-order.sh` and `script-leaves-old-values-last-in-a-compacted-topic.sh`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a deduplication by id, three accounts in four ended with an older event. | Only windows and lookups put their results back in order. | [Every operator now does](../sql-order.md), in plan version 3. | `OrderAfterShufflesTest` |
| Totals over a folder of changes with no key were twice too high. | Its files were read side by side, so a retraction came before its row. | Every folder of changes is read one file after another. | `UpsertOutputsTest` |
| A compacted topic ended with older readings. | `SharedKeys` passed over a script's outputs that only append. | They keep reading positions too, from feature level 8. | `SharedKeysTest` |

**Cost.** One task reads a folder of changes. An epoch in which several tasks write one key of a topic reaches it through one producer, even if the topic is not compacted.
