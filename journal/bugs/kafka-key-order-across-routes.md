# One key's records reached Kafka out of order through two routes

**Found by** the independent check of connectors, a model.

**How it showed.** One task wrote an upsert, a tombstone and an upsert through two filters and a `union`. Kafka got both upserts and then the tombstone.

**Cause.** Each way to an output had a port of its own, each port was staged by itself, and a sink sends one part after another.

**Fix.** Equal ports of a task all write to the first one's route. The plan keeps its ports, so running pipelines carry on. This is the rule `ONE_ROUTE`.

**Test.** `OutputOrderTest` fails on 0.3.0.

**Cost.** None is expected. Not measured.

## Two formats to one output

Ways to one output with different schemas or kinds of format still had a route each, since a part has one encoding. The first fix left that, and it had no script.

**Fix.** A task that writes to such routes by turns stages one more object for the epoch, with the order of the turns. A sink is given all those parts as one, merged in that order. With `delivery=at-least-once`, the routes share one writer, and a line sends the other routes' lines first. What a task does is unchanged, so there is no new rule.

**Test.** `OutputOrderTest.recordsOfTwoFormatsReachASinkInOrder` failed for both kinds of delivery. It expected 0, 1, 2, 3, 4, 5, and got 0, 1, 2, 5, 6, 7.

**What was set aside.** Cutting a part at each turn would make an object for each record. A count in each line would differ in a replay of one key. Refusing two formats would refuse topics with several types of event, which are just where order matters.

**Cost.** One more object for each such task and epoch, of about 2 bytes a turn, which is on the heap until the barrier. A folder still gets a file for each format. Not measured.
