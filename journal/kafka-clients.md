# Reading and writing Kafka without its consumer and producer

## The problem

The first connector used `KafkaConsumer` and `KafkaProducer` (commit b1a2068). Alone they cost about 300 ns to consume a record and 630 to produce one, so we
expected Kafka to add 1 µs to a scan. It added about 4, and Reprise was slower than Flink.

The CPU profile was flat, which misled us at first. The collector's log was not: 4.9 s of pauses in 14 s. A source merges its partitions by event time, so each
fetched record waits for its partition's turn, as five objects. That outlasts the node's 128 MB young generation, so every record was copied and promoted. The
producer likewise keeps a future for each record until its batch is answered.

## Options

parcel-eta from Kafka to Kafka, recorded, 10M scans on four cores of a heavily loaded machine, one run each, output checked. The first two ran under a profiler.

| Option | CPU-seconds | Of which collecting |
|---|---|---|
| Kafka's consumer and producer | 62.7 | Not separated |
| Whole batches through Kafka's network layer, in fresh arrays | 41.2 | 12.0 |
| The same, with fetched bytes and staged parts in arrays that are used again | 25.5 | 0.9 |
| Flink, with its own connector | 49.6 | |

The second row was a surprise: few objects, yet the collector was still the largest cost after the tasks, mostly in the kernel, as promoted arrays made the heap grow.

Not built:

- A larger young generation. Flink has 5 GB here; a node is meant to run hundreds of pipelines in far less.
- The stock consumer, with records turned into bytes at once. That fixes reading's garbage but keeps its 300 ns, and does nothing for writing.
- Handing ready-made batches to the stock producer by reflection. It would break without a word on an upgrade.

## What it costs

We now call classes that are not Kafka's public API, so a new version of the client may need changes; the compiler will say where. Connections, TLS, SASL, versions,
checksums, compression and decoding are still Kafka's. Ours are the choice of leader, the skipping of aborted batches, a record's encoding, and the requests of a transaction.

That is tolerable only because the sink never has to recover in place. Most of a producer is retries, sequence repair and epoch bumps. Here any failure ends the
producer, and the next one fences it and sends what the partitions lack (kafka-torn-transactions.md). The price is that a change of leader costs up to one transaction's work.
At-least-once output has no marker and must not block a task, so it keeps the stock producer.

Lost with the stock clients: reading from the nearest replica, interceptors and custom partitioners.

The detection of truncation was lost too, at first. A partition that an unclean election had cut, and that had grown past the cursor again, was read on in silence,
without its new records. The stock consumer asks for each epoch's end in a request of its own. The broker's source showed a cheaper way: it answers any fetch that names
the last epoch read with the place where the logs diverge, and not only a follower's. So a cursor keeps that epoch, and the check holds across restarts.

## Flink's side

It has the same fetch and batch sizes or larger, no per-client metrics, and one Jackson parser fed every record. Smaller fetches and a parser for each record made no difference
beyond the noise (54.1 and 55.3 CPU-seconds against 56.8, back to back). Watermark alignment failed with "No current assignment for partition" when a bounded partition ended.
Flink writes no id header, which favours it a little.
