# A list in hosted state came back as another class, or stopped following its source

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A list that keeps its last three items came back as an `ArrayList`, and grew for ever. `Arrays.asList`, and a view in a `List` field, became copies; the known issues had that.
- **Cause.** `TypeShape.isPlain` takes any `List` for plain, and stored state depends on its answer. Views were refused only where Flink gives them to Kryo.
- **Fix.** The event fails and names the field. `PlainLists` accepts only lists that are no more than their elements. `StaleViews` refuses a view only if another part of the value has all of its elements, so a wrapped copy is still stored.
- **Test.** `KeptWholeTest`.
- **Cost.** Each store of a plain value looks at the classes of its lists. A `LinkedList` still comes back as an `ArrayList`, as on Flink 2 with RocksDB. Records between operators are not checked.
