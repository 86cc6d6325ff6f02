# An at-least-once sink ran inside the event

Scripts: `clients/sink-failure-is-caught-by-the-code.sh`, `clients/kafka-failure-blames-a-good-record.sh` and `clients/sink-takes-the-events-random-values.sh`. The independent check of the clients, a model, found them.

**How it showed.** A pipeline caught its sink's failure and rejected a good record, `status` blamed a good record for Kafka's refusal, and an audit diverged because the sink had drawn random values.

**Cause.** When a route's buffer filled, `emit` called the sink, with the event's clock and random values, and let its failure through the pipeline's code.

**Fix.** The sender steps out of the event for the call. It keeps a failure, sends nothing more, and throws it at its next call from outside an event, which is at the latest the barrier.

**A design set aside.** Sending only between causes would let one event's output grow without bound.

**Test.** `AtLeastOnceSenderTest`.

**Cost.** Two writes of a thread-local for each buffer. Not measured.
