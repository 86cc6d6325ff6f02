# A default of an empty `EnumSet` made a good line a bad record

- **Found by** the tester of clients, a model, in landing 4. It was a regression from [the reading of defaults](class-defaults-become-null.md).
- **How it showed.** A class with no bare constructor had `EnumSet.noneOf(Flag.class)`, `new EnumMap<>(Flag.class)` or `new ConcurrentHashMap<>()` for a default. A line that lacked the field was a bad record. Release 0.3.0 read it, with a null.
- **Cause.** `InitialValue` works a default out from the class file. It passed a class literal on as the file's description of the class, and its list of calls lacked `java.util.concurrent`.
- **Fix.** A literal is resolved in the owner's class loader, and the concurrent collections count.
- **Test.** `EmptyDefaultsTest`, which first failed with the `ClassCastException`. The tester's script exits 0, with the set and with the map.
- **What failed on the way.** Nothing.
- **Cost.** None.
