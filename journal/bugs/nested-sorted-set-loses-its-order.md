# A sorted set inside another collection lost its order

Script: `nested-sorted-set-loses-its-order.sh`.

**Found by** a fixer, a model, as a limit of [an earlier fix](priority-queue-becomes-a-list.md).

**How it showed.** A `TreeSet` in a `Map<String, Set<Long>>` added at its end from the second event on, so a top three was wrong.

**Cause.** The bytes don't say whether a set was sorted, and a class file shows that only for a field. The copy that `map` gets lost the order in the same way.

**Fix.** A hash table has no order to lose. So under `Rule.STORED_VALUES` a plain class's `Set` or `Map` comes back sorted, if its keys' order agrees with `equals`, unless the class constructs a linked
one for the field. `KeyOrder` lets it be asked for null, as a hash table may be. With other keys, such as `BigDecimal`, the two kinds differ in what they hold, so a sorted one fails the event that stores it.
So does a set inside a collection that is declared a `Collection`, which came back as a list.

**Test.** `InitializersTest`. Before the fix `aSortedSetOrMapStaysSortedWhereverItLies` failed with `but was: "[{k=[7, 1]}, [SUNDAY, MONDAY], [7, 1]]"`, and
`aSetInsideACollectionIsNotStoredIfItWouldComeBackAsAnother` with `Expecting code to raise a throwable`. Three more guard what must not change.

**What failed on the way.** The first design would also have sorted the copy that `map` gets, and so a linked table that another class had filled. A copy now goes by the kind of its original.
Set aside untried: refusing every such set, which would stop pipelines that sort only to be deterministic, and marking the kind in the bytes, after which equal keys could differ.

**What the fix broke.** A model that tested it found faults, in programs that 0.3.0 ran rightly.

| Script | Cause | Fix | `InitializersTest` failed with |
|---|---|---|---|
| `hash-map-entry-changes-on-removal.sh` | A `TreeMap`'s entry can take its neighbour's key when it is removed, and a `HashMap`'s never does. | `MapInKeyOrder` gives out entries that keep their keys. | `[1=11, 3=30, 3=31]` |
| `entry-follows-a-cleared-map.sh`, from another tester | The first mend of that had an entry look its value up again, even after `clear`. | The tree now holds an entry object for each mapping. | `expected: 11L but was: 0L` |
| `decoded-hash-set-is-refused-as-sorted.sh` | The check took a set that decoding had sorted for one that the code had. | It passes those. | `would come back unsorted` |
| `decoded-map-cannot-be-serialized-back.sh`, from a third tester | Java's serialization looks for `KeyOrder` and `MapInKeyOrder` in the pipeline's loader, which hid them. | `RedirectingLoader` shares them. | `ClassNotFound dev.reprise.types.MapInKeyOrder` |
| `decoded-entry-set-removal-is-quadratic.sh`, from the same | The set of entries inherited a `remove` that searches them all. | It removes by key. | `3 to be less than: 2` |

A tester of clients, a model, then found that a record's decoded list could not be read back either, as in 0.3.0 (`decoded-list-cannot-be-deserialized.sh`). The loader now shares its class too.
`aPipelinesCodeCanReadBackADecodedTableThatItSerialized` failed with `ClassNotFound dev.reprise.data.codec.DecodedList`.

A cast of such a field to `HashMap` or `HashSet` worked in 0.3.0, and then threw (the third tester's script with `HOW=cast`). Now a field comes back linked if its class's nest casts it, or its getter's result.
`aFieldThatItsClassCastsToAHashTableComesBackAsOne` failed with a `ClassCastException`.

**What is left.** A cast in another class, by way of a variable, or of an inner table still throws. The manual of 0.3.0 promised no class, and the upgrade step is to declare the field as the one that it is cast to.
Subclasses of the two that keep their keys sorted were set aside untried: they would have to override every method, and one that a later JDK added would see an empty table.

**Cost.** Decoding such a table takes n log n steps rather than n. It was not measured. A key that is added to a decoded hash table is now met in its sorted place, and not last.
A running pipeline that stores one of the refused sets fails until it is upgraded.
