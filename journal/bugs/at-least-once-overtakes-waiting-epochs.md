# New output overtook epochs that were waiting

Scripts: `brokers/at-least-once-overtakes-waiting-epochs.sh` and `brokers/fork-overtakes-waiting-epochs.sh`. The independent check of Kafka's brokers, a model, found them.

**How it showed.** Each key ended with its older value in a topic, after an upgrade to `delivery=at-least-once` or a fork of a cancelled pipeline.

**Cause.** Only one pipeline's exactly-once epochs were kept in order. Tasks that send at once, and a fork's publisher, did not wait for them.

**Fix.** A leader starts no attempt that sends at once to a place while an earlier version's epochs wait for that place. A fork that carries on in a place is refused until its parent has published all,
and the message names `--redirect`. Both hold for every kind of sink.

**Tests.** `WaitingOutputTest.anAtLeastOnceOutputStartsOnlyOnceTheEarlierEpochsAreOut` and `aForkCarriesOnInAPlaceOnlyOnceItsParentHasPublishedAll`.

**Cost.** Such an upgrade pauses the pipeline until its backlog is out. Not measured.
