# Generated Avro classes could not read their own schemas

Scripts: `kernels/avro-enum-keyword.sh` and `generated-class-cannot-read-its-own-schema.sh`.

**Found by** the independent check of kernels and a tester of clients, both models.

**How it showed.** The symbol `new` was no constant of the enum that had been generated from it. A Debezium timestamp in microseconds stopped the pipeline, with
advice to edit the generated class.

**Cause.** Avro's compiler calls that constant `new$`. A number's unit was taken from its field's name, even where the class's schema gives it.

**Fix.** Such a constant is read from either spelling, and written without the dollar, except in old captures. A generated number has its schema's unit, and
input in another stops the pipeline.

**Test.** `WritersMeaningTest`. Before the fix `aConstantThatIsAJavaKeywordGoesByItsSymbol` failed with `Expecting actual: []`, and
`aGeneratedClassTakesTheUnitOfItsOwnSchemaAndNoOther` with `a bare number would be taken for milliseconds`.

**What failed on the way.** Renaming the constant in the schema was set aside. A running Avro output is published by the schema in its plan, which would not
have known the new name.

**Cost.** JSON and CSV outputs that had `new$` now have `new`.
