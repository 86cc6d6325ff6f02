# A repair deleted a key that an at-least-once pipeline wrote

**Found by** a review of the open bugs, a model, by reading.

**How it showed.** `repair --apply` wrote a tombstone over another pipeline's message in a shared topic.

**Cause.** Other pipelines were known by their consumer groups, and an at-least-once output has none.

**Fix.** A message outside a transaction counts as another writer's, as it already did for a step back.

**Test.** `RepairsIT.anotherWritersMessageGetsNoTombstone`.

**Cost.** A repair of an at-least-once output leaves its own keys that should not exist, and says so.
