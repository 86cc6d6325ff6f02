# A record that is too large for its topic blocks the output

**Open,** with [a case](../../faults/known/admitted/record-too-large-for-its-topic-blocks-the-output.sh).

**Found by** the independent check in `admitted/`, a model.

**How it shows.** The record commits, and nothing behind it is published until the limit is raised or the output is redirected.

**Cause.** A sink can give limits only for columns.

**What was tried, and undone.** Commit ac26bf2f had Kafka's sink give a limit for the whole message, which tasks applied before the commit. The case then passed, but only without compression, since a broker measures the compressed batch.
The limit was stored in the plan, so that replays would agree. Raising `max.message.bytes`, which is what the manual advises, therefore no longer helped without an `upgrade`. Two scripts of earlier bugs showed that.
Such a record also stopped every output of its pipeline, and one within about 150 bytes of the limit failed though it would have fitted. That was worse than the bug, which loses nothing.
