# Kafka output by stored intents

## The problem

A lane kept its progress only in Kafka, which forgets: markers expire, and compaction removes commits. The lane asked its own clock whether that could have happened yet.
Three cases, each written by a model, showed it doubling records when a broker's clock ran ahead: an epoch of release 0.3.0, a compacted topic, and a node that woke after its
note had been swept. A fourth showed a fetch quota stopping an output for good, because a commit could be confirmed only by reading past another writer's large batch.

## The decision

A lane stores an intent before each commit. It names the producer and, for each partition, the records that are already held, those that are open, and the offset after them.
We took the lack of an intent as proof that nothing was committed, [which was wrong](bugs/late-commit-marker.md), so a transaction now has another before its first record. For the last intent, the producer's first commit or abort after that offset decides. After a hole in the log,
which may have held an earlier one, the output asks. The successor stores its verdict as a further intent, so an epoch that
waits for days behind another output needs Kafka's memory only once.

| Option | Verdict |
|---|---|
| Keep the marker's transaction, and add intents | Not built. It pays for both, and a lane that died between the two would still depend on the log. |
| Intents in the store alone | Not built. A store that is restored in the middle of an epoch has lost them, and would double what 0.4.0 recovered from its marker. |
| Intents, with a copy as plain offsets of the lane's group | Built. The copy costs one request. The higher number wins, so a stale copy does no harm while the store is whole. |
| Read the manifest before every commit | Not built. Every lane would read every commit's snapshots, which grows with the square of a pipeline's width. |
| Read it only at a takeover, after the fence and the list of intents | Built. Whoever commits for the lane later must fence this producer. A producer goes on to another epoch unchecked only if it committed records of the last, which shows that no later epoch had begun before its fence. |
| Take a staged part's presence as proof that nothing was swept | Not built. A sweep deletes in no fixed order, and a power cut may bring an object back. |

The answer to a question is still a reset of the lane's group. It now counts only if it follows the question, and it repeats only the transaction in doubt, in the partitions in doubt.

## Epochs of earlier releases

A commit now says that its release keeps intents. For an older epoch, the lane reads the marker as intent 0, and asks if the log has a hole that could hide more records.
A missing marker is also what every new or quiet lane has, so asking at once would stop healthy upgrades. If the topic still has every offset, the lane therefore reads it for
the share's ids, and goes on if it finds none. Otherwise it asks. Release 0.4.0's note of a begun epoch is no proof, since a full store dropped it.

## Under a fetch quota

If a quota holds back the read after a commit, the lane asks every in-sync replica for its producer's state. A commit closes the transaction in the same producer epoch, while
a fence or a timeout raises it. A recovery does not use this: `kafka-transactions.sh abort` also keeps the epoch, and is the usual cure for a transaction that has hung.
[That took a stray abort for a commit](bugs/late-commit-marker.md#the-same-kind-with-an-abort), so the lane now fetches its own last batch instead.
Reads now have their own connection, because a throttled fetch held up the next transaction's writes.

## On a full store

An intent can't be dropped as a note was. We first let it delete the manifest's reserve. In the simulation, other writers then took the room, the leader could not write the
change that expires captures, and no epoch was published in ten minutes. Intents now have a reserve of their own, 256 KiB for each pipeline with a sink.

## What it costs

A transaction takes a write to the store and a plain offset commit, in place of the marker's transaction and a note. We have not timed that.

## Tests

`SinkModelIT` runs seeded deaths, torn commits, deleted records, deleted groups, lost intents and late nodes on a real broker. `ProducerTrailTest` deletes batches at random from
5,000 logs. `IntentsTest` runs the protocol in the simulation, against the real manifest and collector.

With the read of the manifest taken out, all 200 seeds of the simulation still passed. So a test now pauses a node just before its fence until the sweep is over,
and that test fails without the read.

## An independent check

A model that had not written the code ran a keyed count from Kafka to Kafka, with its own checker of every record's number, count, order and id. Each run had one broker of Kafka 4.4.0. Most faults struck within milliseconds of a new intent in the store.

| Run | Result |
|---|---|
| Two pipelines in one group, one with a compacted output, killed under 0.4.0 and carried on; then 14 kills and pauses of nodes and the broker, two with the groups deleted | 61,225 records once in each topic, and the group at the last offset |
| A kill, and then every record deleted | It asked. The reset repeated 344 records and lost none. |
| Restores that had lost nothing, or only empty epochs, or whose last epoch was sent but not yet marked as published | It went on unasked, with every record once. |
| Restores that had lost output, also with the groups deleted, another prefix or another name of the broker | It asked. `--out` and `--republish` lost nothing. |
| `faults/kafka/run faults` | 26 faults, and 600,000 estimates once each |

It found three faults, which `OneTopicIT` now holds.

- **After `restore --republish`, 1,000 records had the ids of other records in the topic.** A stamp now has its attempt, and a restored pipeline starts above the highest that it has lost. A fixed jump would fail on a second restore of one backup, and a token in the id would change a form that every tool parses. Where no mark is left, [a random leap](restores.md#an-independent-check) keeps the ids apart.
- **A second fork that said `127.0.0.1` for `localhost` was not refused,** and 12,975 records were repeated. Places were compared by their URLs alone. A topic that has a relative's mark now counts as that relative's place.
- **A redirect to the same topic under another `prefix` repeated 500 records.** It now needs `--republish`. Sharing the intents between prefixes was not built: the new producer can't fence the old one, and a lane's name decides where records with no key go, so the old counts would skip the wrong records.

It judged the rewritten tests as strict as the old ones, but a later comparison found two that were weaker. One hid [a wrong answer](bugs/late-commit-marker.md). The other let a pipeline's last offsets lower any that bore its name,
though a namesake in another store may have written those. They now do so only after an upgrade or a restore, where a step back needs it.
