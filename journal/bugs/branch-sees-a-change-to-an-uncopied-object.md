# A branch saw another's change to an object that was not copied

Script: `checked-record-is-shared.sh`, from a tester of clients, a model. The rest had none.

**Found by** fixers, models, as a limit of [the copies](copy-of-an-own-list-is-wrong.md). The README admitted it.

**How it showed.** Two branches drew different numbers from one record's `new Random(7)`. The second saw what the first had put in a subclass of `LinkedHashMap`, or in the list of a record whose constructor does more than check.

**Cause.** The earlier copies of these ran the pipeline's own overrides and constructors, and went wrong, so they had been left shared.

**Fix.** They are copied by their fields, which runs none of the pipeline's code. `ClosedFields` reaches those of a record and of the JDK's classes. A subclass's contents are moved into an instance of the JDK's own
class, copied as that, and moved into a blank instance of the subclass. Generators, joiners, checksums, entries and streams in memory are copied as plain objects are.

**Test.** `SharedObjectsTest`. Before the fix `eachBranchHasItsOwnGeneratorJoinerAndChecksum` failed with two different numbers, `eachBranchHasItsOwnSubclassOfACollection` with `[121L, 221L]`, and
`eachBranchHasItsOwnRecordWhateverItsConstructorDoes` with `[52L, 53L]`.

**What failed on the way.** Three designs were set aside untried. Serialization runs overrides in some collections, and can't close a cycle. Copying every object of the JDK's by its fields would duplicate locks and
sentinels. `--add-opens` would make a kept test copy less than production did.

**What the fix broke.** A model that tested it found that a `StringWriter` was copied while the `PrintWriter` over it was not, so a branch lost its own writes (`copy-parts-a-writer-from-its-buffer.sh`).
Now both are shared, as in 0.3.0. `aCopyPartsNoWriterFromItsBuffer` failed with `[1L, 0L]`.
That mend shared too much, as another model found (`closeable-record-is-shared-whole.sh`): any `Closeable` object, and any buffer beside `System.err`. Now it shares only streams, and the console counts as no wrapper.
`onlyAStreamIsSharedForFearOfAWrapper` and `theConsoleWrapsNoRecordsBuffer` both failed with `[1L, 2L]`.

**What is left,** in `large-part-is-shared.sh`. An inner object that refers to over 1,000 values is shared. Nothing tells it from a catalogue, and [copying those](fork-still-shares-a-list.md) was tried, and stalled pipelines.
Even to notice a change means walking it for each record. A `transient` field's object, a library's collection that has such a field, and the JDK's other objects, such as a `Matcher`, are shared too.

**Cost.** Not measured. A JVM that has not allowed `Unsafe`, such as a test's, warns once when it first copies such an object.
