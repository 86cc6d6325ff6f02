# Publishing to Kafka exactly once

## The problem

An epoch commits in the manifest, and its output must then reach a topic once, although the leader may die or sleep at any point and the broker
may be away for hours. The usual way keeps the output in an open Kafka transaction until the checkpoint. If that times out, the output is gone,
and the producer can't tell that from having committed it.

## Options

| Option | Verdict |
|---|---|
| An open transaction for each task and epoch | Not built. It loses output in an outage longer than the timeout. |
| Kafka's two-phase commit | The 4.4 client has no calls for it. |
| The marker in a topic of its own | Not built. Someone must create a compacted topic, and each fence must read it through. |
| The marker found by reading the output's last records | Not built. Aborted records and other writers make the search unbounded. |
| The marker as a consumer group's offset, in the same transaction | Built first. It needs nothing set up, and one request reads it. It is wrong when [Kafka tears a transaction](kafka-torn-transactions.md). |
| The same offset, committed before the records, and a count of what each partition then holds | Built, and kept. |

An epoch may take several transactions. One is cut at a tenth of its timeout, so a large epoch on a slow link
cannot time out for ever. There are four sequences for each output, by task index, so that one thread does not cap a pipeline. That number can never change.

The id holds part of the store's identity. With the name alone, a second cluster's pipeline would find the first one's marker and skip its own output in silence.

## What the faults found

**A finished pipeline's output was not there yet.** A test read the topic as soon as the pipeline had finished, and once got nothing. Kafka answers
`EndTxn` when the commit is decided, before it has written the markers that consumers wait for. The sink now repeats the request, which Kafka holds off until they are.

**Kafka lost one commit, and made up another.** See [kafka-torn-transactions.md](kafka-torn-transactions.md).

**A new topic drops a first batch.** Loading the input hung: a partition had no leader yet for the first batch, took the second, and then refused the first
for ever as out of sequence. The fixture now waits for leaders. The sink has one batch of a partition in flight, so it can't happen there.
