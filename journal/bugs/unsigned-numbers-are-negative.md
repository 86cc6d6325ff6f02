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

**What the fix missed or broke.** A model that tested it found two faults.

| Script | Cause | Fix | The test failed with |
|---|---|---|---|
| `state-fields-show-unsigned-as-negative.sh` | `TreeJson` parsed the schemas of a state's lists and maps without the marks. | It is given them. | `ProtobufValuesTest`: `all:[{key:{small:-1,large:-2,...` |
| `pseudonyms-miss-an-unsigned-number.sh` | `keep` noted a number as unsigned, and so did not know the code's negative copy of it. | `Pseudonyms` notes both forms, and gives them the same bits. | `PseudonymsTest`: `but found: ["1062731519", ...` |

The last test also showed that a number of 20 digits could get a stand-in that no `uint64` holds. It now gets one that fits.

**Limits.** A pipeline that an earlier release planned keeps its signed numbers in Avro and in the tools until it is upgraded, so that it carries on and its approved files still match.

**Cost.** A record with unsigned fields is converted once more for an Avro or a Protobuf output. It was not measured. A plan has one more field.
