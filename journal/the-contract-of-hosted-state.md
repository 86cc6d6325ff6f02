# The contract of hosted state

**The problem.** The guide promised Flink's heap in some places and RocksDB in others, and the differential test ran only on the heap, with integers as keys. Random programs against RocksDB then failed 40 times of 42.

**The decision.** The contract is RocksDB, and a change in place is still stored when the call ends.

| Question | Options | Choice |
|---|---|---|
| When two keys of a map are one | The engine's bytes; the key's text; its data | Its data. The bytes need an API that a node of 0.7.0 lacks. The text tells a `LinkedList` from an `ArrayList`, and the bytes don't. |
| A class with its own serializer | Refuse it; always use that; use it when fields are not enough | The last. A refusal stops jobs that are right. Always using it would change stored keys, hide values from tools, and bring Kryo's order of hashes into replays. |
| A list of the job's own class in a plain type | Store the type as text; keep a text beside each value; refuse the value | Refuse. The first changes the form of stored state. The second would give every kind of state two forms. |
| A view | Refuse all; refuse beside any other collection; refuse if another has all its elements | The last, since `unmodifiableList` of a copy is common and right. |
| A key whose `equals` leaves out a field | Follow RocksDB in silence; read the bytecode; try two objects | Try two objects. Bytecode misses reflection and helpers. Only the user knows whether the field varies, so the wiring asks. |

Only the chosen options were built. The fixes add more than they delete, since refusing the types would have been shorter than making them right.

**What is left.** One value object that is put under two keys in one call is stored as it ends, as on the heap. That can't be told from a change in place.
The watermark still rises before the record that raises it, and the differential test gives Flink that order too.
