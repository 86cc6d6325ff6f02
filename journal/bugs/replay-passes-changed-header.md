# A replay passed code that wrote another header or format

- **Found by** the independent check of the on-call tools, a model, with `replay-passes-changed-header.sh`.
- **How it showed.** New code swapped the names of two CSV columns, or wrote Avro in place of JSON. `replay --code` said "identical".
- **Cause.** A replay compared each record's bytes and its destination. A header or a schema is in no record, and only `try` compared the plans' encodings.
- **Fix.** Both now ask `OutputFormats`. A replay diverges at the first record for an output whose encoding differs, and the list of changes names it. An approved file ends with the format of each output that is
  not JSON, and a CSV file's header. One that has no such line, as those of 0.3.0 don't, is compared without them.
- **What failed on the way.** The first form approved Avro's fields too, so a test failed once its record gained one. A tester, a model, found that with `kept-avro-test-fails-on-a-gained-field.sh`. The records name their fields themselves.
  It also found that a test which approved JSON passed on Avro (`kept-test-passes-on-another-format.sh`). A file now names JSON where production had another format, and one with no such line is held to production's.
- **Test.** `SoundnessTest.anotherHeaderOrFormatDivergesAndIsKept`.
- **Cost.** Code that only renames the class of an Avro output now diverges, since the schema in its files does change.
