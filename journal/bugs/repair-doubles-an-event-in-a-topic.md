# A repair doubled an event in a topic

- **Found by** the independent check in `incidents/`, a model, with `repair-doubles-an-event-in-a-topic.sh`.
- **How it showed.** A plain `kafka` table had `key.fields`. After the repair of one dropped event, the topic had 2 3 3 4, where the fix gives 1 2 3 4.
- **Cause.** Every message with a key was taken for an upsert.
- **Fix.** A compiled script lists the outputs that it upserts. The lines of the others are compared as events, marked `appended`, and reported as left. `--apply` refuses messages of a jar that 0.5.0 compiled, which has no such list.
- **Test.** `RepairsIT.aTopicOfEventsGetsNoneTwice`, which fails on 0.5.0.
- **On the way.** The list is in the jar and not in the plan, so that it needs no feature level.
- **Cost.** None measured. Java's `Format.envelope` can't say what its key means, so it is still taken for an upsert, as 0.5.0's manual promised.
