# One key's records reached Kafka out of order through two routes

**Found by** the independent check of connectors, a model.

**How it showed.** One task wrote an upsert, a tombstone and an upsert through two filters and a `union`. Kafka got both upserts and then the tombstone.

**Cause.** Each way to an output had a port of its own, each port was staged by itself, and a sink sends one part after another.

**Fix.** Equal ports of a task all write to the first one's route. The plan keeps its ports, so running pipelines carry on. This is the rule `ONE_ROUTE`.

**Test.** `OutputOrderTest` fails on 0.3.0.

**What remains.** Ways to one output with different schemas or kinds of format still have a route each, since a part has one encoding. The manual says so.

**Cost.** None is expected. Not measured.
