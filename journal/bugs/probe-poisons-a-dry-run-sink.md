# Guessing whether a sink discards its output lost records, and stopped pipelines

This also covers `muted-sink-stops-as-if-restored`. The fixes of [quiet-restore-goes-unnoticed](quiet-restore-goes-unnoticed.md) caused both. **Found by** the third landing's tester of clients, a model.

| Script | How it showed | Cause |
|---|---|---|
| `probe-poisons-a-dry-run-sink` | A sink that had run dry skipped all later output, which counted as published. | To learn whether it reads anything, the leader gave it a made-up epoch 2,147,483,647, which it noted as its last. |
| `muted-sink-stops-as-if-restored` | The output stopped once a sink was upgraded to discard. | A sink that had ever read was taken to be skipping. |

**Fix.** The made-up epoch is gone. A sink can skip an epoch as one that it has only if it asks which epoch that is. So `Sink.Output` and its parts now note whether their number, time or name was asked for, and a sink that asked for none
is discarding, whatever it did before. One that asks and reads nothing is believed if its first output comes under the leader that took the submission, as no restore can have come between. That used to be the first attempt only.

**Designs set aside.** An offer with the real number and another publisher does no harm, but a sink that ignores the publisher would pass for one that discards, and lose records after a restore.
Believing any sink that has read under the same leader fails where two URLs differ only in an option that names the table.

**What is left.** A sink that asks for the number and reads nothing, and whose first output comes under a later leader or URL, can't be told from one that skips after a restore. Its output stops, and the message names the call
by which it can say that it means to. The made-up epoch had let such a sink through. A tester then staged this as `logging-dry-run-sink-stops`, which is open (since [settled](../restores.md)).
Such a sink does just what one does that skips and ignores the publisher, so believing it would lose that one's records after a restore. The stop loses nothing.

**Tests.** `DiscardingSinkTest`. Without the fix, one test failed with "the condition never came to hold", and the other as the sink had been given `["2", "2147483647"]`.

**Cost.** Not measured.
