# A message of one type was read as another

Scripts: `connectors/protobuf-package-named-message.sh`, `connectors/protobuf-other-type-is-read.sh`, `connectors/protobuf-other-package-is-read.sh`,
`connectors/avro-other-branch-is-read.sh`.

**Found by** the independent check of connectors, a model that did not write the code.

**How it showed.** A `Refund` was published as a `Scan` or as a `Payment`, and the job finished.

**Cause.** For Protobuf, any word after the word `message` was taken for a name, and only the simple name of the outermost message was compared. For Avro,
every record of a union was fitted to the class, whatever its name.

**Fix.** `ProtobufNames` reads the statements of a `.proto` file, and gives each message's indexes and full name. A capture holds those names, so an old
one is known by their form, and is checked as it was. Under `Rule.DECODING`, a class takes only the record of its own name from a union of several.

**Test.** `WritersMeaningTest.aProtobufMessageIsReadOnlyUnderItsFullName` and `ofSeveralRecordsInAUnionOnlyTheClasssOwnIsRead`. The mock registry of
`GeneratedTypesTest` had left the package out of its schema, and now has it.

**What failed on the way.** The first draft read old and new names by one lookup. That would have changed the text of old dead letters, which a replay compares.
A tester of the fixes, a model, then found that `export message` was not known (`protobuf-exported-message-is-refused.sh`), and that a generated class was
refused its own record beside a namesake (`avro-union-refuses-the-classs-own-record.sh`). Both are mended, with tests.

**Cost.** A class whose package differs from its producers' no longer reads their messages, and nor does one that stood for several records of a union.
