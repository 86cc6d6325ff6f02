# A collection came back as one that behaves otherwise

Script: `kernels/priority-queue-becomes-a-list.sh`.

**Found by** the independent check of kernels, a model.

**How it showed.** `Queue<Long> best = new PriorityQueue<>()` in state was a `LinkedList` at the next event, so a top three held the last three. A `TreeMap` in
a field of type `Map` likewise added at its end.

**Cause.** Decoding went by the declared type alone.

**Fix.** `MadeCollections` reads from the class files which collection is constructed for a field, and decoding makes that kind. The bytes and the schema are as
they were. `PriorityQueue` may be declared. What can't be made again, a comparator or a heap that no class file shows, fails the event that stores it. New code
is refused if a class in state constructs a linked or identity table. Codecs are shared by tasks, so `RulesInForce` tells them by thread whether an event has
`Rule.STORED_VALUES`.

**Test.** `InitializersTest`. Before the fix `aCollectionComesBackAsTheKindThatItsClassMakes` failed with `expected: "[3, [3, 7, 9], 1, [3, 7, 9]]" but was:
"[9, [7, 9, 3], 3, [7, 9, 3]]"`, and `aCollectionThatWouldComeBackAsAnotherIsNotStored` with `Expecting code to raise a throwable`.

**What failed on the way.** Three designs were set aside untried. Refusing every sorted collection at run time would stop sound pipelines that only publish one,
so outputs have a transform without the check. Taking a comparator from an instance would bind one that captures `this` to the wrong object. Refusing Kotlin's
linked tables would refuse every `mutableMapOf`.

**Limits.** A sorted set or map with no comparator that is nested in a collection, or passed in from another class, still comes back as a linked table in sorted
order. The manual says so.

**Cost.** A running pipeline that stores a comparator now fails until it is upgraded; it had been losing the order. Time was not measured.

## A pipeline of 0.3.0

One run, on real processes: 0.3.0 ran a pipeline with a `PriorityQueue`, a default, the constant `new$` and years of two digits, and this code took it
over. It went on with the right queue, default and symbol. `audit` found all 12 epochs identical, the old ones with their wrong lines.
