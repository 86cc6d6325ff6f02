# Kafka's ends, leaders and group offsets were taken on trust

Models found these in independent checks: of what Reprise assumes of other services, of the clients, of the connectors and of the protocol.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `open-transaction-cuts-bounded-input`, `start-time-reads-earlier-records` | A job finished with 10 of 1,000 records, or started too early. | The plan took the last stable offset for the end. | It takes the high watermark, and the reader waits for the transaction. | `KafkaIT` |
| `start-group-ignores-pending-offsets` | A successor repeated 100 records. | The group's offsets were read while a transaction held newer ones. | It asks for stable offsets of every partition, until it has them all. | `KafkaIT` |
| `last-commit-never-reaches-group` | A second run with `start=group` repeated the first. | Only the next `Steer` told of a commit, and offsets were dropped while a call was under way. | `Stop` carries the last commit. A task tells its source before it closes and as it opens, and `GroupOffsets` always sends the newest. | `KafkaIT`, `OwnSourceTest`, `GroupOffsetsTest` |
| `deposed-broker-closes-windows`, `deposed-leader-is-believed` | Windows closed short, or attempts failed with "Kafka has lost records". | Leaders came from whichever broker answered. | `Leaders` asks every replica, keeps the highest leader epoch and names it in fetches. An end or a loss is believed only of a leader that another replica confirms, in the plan too. | `LeaderViewsTest`, `PartitionReaderTest` |
| `unclean-election-before-first-record` | A cut before the first record went unnoticed. | A planned start had no leader epoch. | It has the one that Kafka gave with the offset. | `KafkaIT` checks only that the plan has it. |
| `compacted-topic-looks-truncated` | A loss was made up after compaction. | Any diverging epoch was taken for a cut. | If the log does not end before the position, the reader fetches the batch before it, and stops only if that is of another epoch. | `PartitionReaderTest` |
| `long-fetch-wait-never-idle` | No window closed. | The broker's word was stale by the time that it came. | It holds for two waits more. | `PartitionReaderTest` |
| `offline-partition-is-silent` | `status` had no problem. | Only folders could give one. | `Source.holdUp`, after 30 s. | `PartitionReaderTest` |
| `request-timeout-is-refused` | Kafka's own default was refused. | Another timeout was fixed at 20 s. | That one follows it. | `KafkaIT` |

**What is left.** The group is told after the commit, and not in it. That left [a bug](failure-at-the-end-leaves-the-group-behind.md), since mended.
After a cut has been skipped with `auto.offset.reset=earliest`, a second cut before the next record goes unnoticed.

**Wrong turns.** Refusing a `fetch.max.wait.ms` above the request's timeout stopped pipelines that 0.3.0 ran, as a model that tested the fix found (`long-fetch-wait-stops-an-old-pipeline`). The timeout now follows it.
Giving the position after a skipped cut the present leader's epoch would have had the reader ask again without a pause for as long as the log stayed shorter.

**Cost.** Each task has a second connection to each replica's broker, and makes one request a second of it. A partition whose other replicas can't be reached never becomes idle. Neither was measured.
