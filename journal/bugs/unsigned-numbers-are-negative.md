# Protobuf's large unsigned numbers were negative in Avro and in the tools

It had no script.

**Found by** a fixer, a model, as what [an earlier fix](protobuf-loses-values.md) left. The README admitted it.

**Cause.** Avro output, the tools and the staged line of a Protobuf output all go by the stored schema, which has Java's signed numbers.

| Where | Fix | `ProtobufValuesTest` failed with |
|---|---|---|
| `show`, `state`, `trace` and typed keys | An operator's plan lists its unsigned fields, and `UnsignedMarks` marks them as a tool parses a schema. | `but was: "{small:-1,large:-2,...` |
| The staged line, which `find` searches | It has the unsigned numbers, and then also the message's own bytes, which are what is published. | `"{small:-1,large:-2,...` |
| Avro | A number that its `int` or `long` can't hold fails the event, and the error names the field. | `Expecting code to raise a throwable` |

**What failed on the way.** Two designs were set aside untried. A mark in the stored schema would have made every such state look changed to upgrades and replays. A wider schema for Avro would have broken the readers of
every such output, though most never have a large number, and Avro has no whole number that holds all of `uint64`.

**Limits.** A pipeline that an earlier release planned keeps its signed numbers in Avro and in the tools until it is upgraded, so that it carries on and its approved files still match.

**Cost.** A record with unsigned fields is converted once more for an Avro or a Protobuf output. It was not measured. A plan has one more field.
