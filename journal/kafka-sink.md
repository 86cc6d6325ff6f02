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
| The marker as a consumer group's offset, in the same transaction | Built. It needs nothing set up, and one request reads it. It expires after 7 days. |

The marker is an epoch and a count of records, not only an epoch. A transaction is cut at a tenth of its timeout, so a large epoch on a slow link
cannot time out for ever. There are four sequences for each output, by task index, so that one thread does not cap a pipeline. That number can never change.

The id holds part of the store's identity. With the name alone, a second cluster's pipeline would find the first one's marker and skip its own output in silence.

## What the faults found

**A finished pipeline's output was not there yet.** A test read the topic as soon as the pipeline had finished, and once got nothing. Kafka answers
`EndTxn` when the commit is decided, before it has written the markers that consumers wait for. The sink now repeats the request, which Kafka holds off until they are.

**Kafka lost a commit.** The first fault run stalled for good after a broker was killed: the marker stayed "unstable". We suspected our fencing. The
broker's own logs showed otherwise, for two of eight producers:

| Time | Log | Entry |
|---|---|---|
| 0.695 s | `__transaction_state` | PrepareCommit; then the broker was killed |
| 30.107 s | metadata | The controller, restarted in the same process, fences the old broker: every partition has no leader |
| 30.139 s | `__transaction_state` | CompleteCommit, with no marker in the topic or in `__consumer_offsets` |
| 30.218 s | metadata | The partitions have a leader again |

The starting broker had loaded its coordinator from the old metadata, and finished the commit just as the partitions lost their leader. In Kafka's source a
partition with no leader has no endpoint, and it seems that the coordinator then passes over it as if it were deleted. Both the records and our marker hung. The sink did
right, in that it would not guess, but it could not go on.

We did not try to mend that from outside: only the broker can write a commit marker. The error now names Kafka's tool for hanging transactions. The fixture runs the
controller as a process of its own, as real clusters do. The blows and the checks are the same, and a killed broker is started again at once.
A broker and a controller in one process, killed together, are therefore no longer tested.

**A new topic drops a first batch.** Loading the input hung: a partition had no leader yet for the first batch, took the second, and then refused the first
for ever as out of sequence. The fixture now waits for leaders. The sink has one batch of a partition in flight, so it can't happen there.
