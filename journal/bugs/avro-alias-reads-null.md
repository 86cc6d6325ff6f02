# Avro fields became null, or took another's value

Scripts: `connectors/avro-alias-reads-null.sh`, `known/avro-alias-reads-null.sh`, `clients/avro-java-name-beats-json-name.sh`.

**Found by** the independent checks of connectors and of clients, models that did not write the code. The manual admitted the first.

**How it showed.** A generated class that had renamed one field and gained another read both as null. A field with `@JsonName("net")` took the value of an
unrelated field that had its Java name.

**Cause.** The reader knew only the shape of the class, and not the schema that it was generated from. It tried a field's Java name first.

**Fix.** Under `Rule.DECODING`, Avro's own `applyAliases` renames the writer's fields, and `AvroDefaults` fills in those that are absent. A field with a
chosen name goes by its Java name only in a schema that Reprise wrote, or if the two are spellings of one name.

**Test.** `WritersMeaningTest.aGeneratedClassGetsItsAliasesAndDefaultsAtAnyDepth` and `aFieldWithAChosenNameDoesNotTakeAnotherOfItsJavaName`.

**What failed on the way.** Nothing. An enum's default is still not used: an unknown constant is a bad record.

**Cost.** A program that relied on the Java name of a renamed field must give that name to `@JsonName`.
