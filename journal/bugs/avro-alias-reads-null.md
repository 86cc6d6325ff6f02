# Avro fields became null, or took another's value

Scripts: `connectors/avro-alias-reads-null.sh`, `known/avro-alias-reads-null.sh`, `clients/avro-java-name-beats-json-name.sh`.

**Found by** the independent checks of connectors and of clients, models that did not write the code. The manual admitted the first.

**How it showed.** A generated class that had renamed one field and gained another read both as null. A field with `@JsonName("net")` took the value of an
unrelated field that had its Java name.

**Cause.** The reader knew only the shape of the class, and not the schema that it was generated from. It tried a field's Java name first.

**Fix.** Under `Rule.DECODING`, `AvroDefaults` gives a generated class's aliases and defaults, for a writer's record of the same name. A field with a
chosen name goes by its Java name only in a schema that Reprise wrote, or if the two are spellings of one name.

**Test.** `WritersMeaningTest.aGeneratedClassGetsItsAliasesAndDefaultsAtAnyDepth` and `aFieldWithAChosenNameDoesNotTakeAnotherOfItsJavaName`.

**What failed on the way.** The first fix landed with three new bugs, which a tester of the fixes, a model, found. Defaults applied to a record of any name,
so a refund became a payment of 0 (`avro-defaults-make-up-records.sh`). Avro's `applyAliases` validated the writer's schema again, and refused sound ones
(`avro-alias-refuses-sound-schemas.sh`). A field that Reprise wrote under another chosen name still matched (`avro-java-name-beats-another-json-name.sh`).
Each now has a test. An enum's default is still not used: an unknown constant is a bad record.

**Cost.** A program that relied on the Java name of a renamed field must give that name to `@JsonName`.
