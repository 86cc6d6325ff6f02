# Protobuf lost unknown fields, and unsigned numbers turned negative

Script: `known/protobuf-loses-values.sh`. The project's own documents admitted it.

**How it showed.** A `uint32` of 3,000,000,000 was -1294967296 in JSON, and a message that was only passed on lost the field that its class did not know.

**Cause.** Every format went by the message's stand-in, which has Java's signed numbers and only the known fields.

**Fix.** JSON and CSV go by a second stand-in, with wider numbers (`UnsignedField`). They still read the negative numbers that 0.3.0 wrote. A message with unknown fields is staged with its own
bytes, and is published as those (`WholeMessages`). Where it would first cross to another operator, and such an operator publishes that message as Protobuf, it is a bad record (`InputUses`).
A pipeline that was planned by 0.3.0 is not asked that until it is upgraded, so that it carries on.

**Designs set aside.** Storing the unknown fields, or wider numbers, changes the bytes of every stored message. Keys would move to other tasks, and no old capture would be identical.
Refusing every unknown field would stop each pipeline whose producer adds one, though most only read a few fields.

**What is left.** Avro output, `show`, `state` and the staged JSON of a Protobuf output have signed numbers, since they go by the stored schema. A format of the pipeline's own, behind another
operator, gets the message without unknown fields. So does any output behind state, for a message that the code parsed by itself.

**Tests.** `ProtobufValuesTest`. Before the fix: `expected: [10, 1, 99, -104, 6, 7] but was: [10, 1, 99]`, and `{small:-1294967296,large:-1,...`.

**Cost.** Each message that is written as Protobuf is also serialized and looked through once. Not measured.

**What the fix broke.** A model that tested it found `unpublished-input-refuses-new-field`: the outputs of operators that the input never reaches counted too. Now only those downstream do.
`whatAnotherInputsOperatorPublishesDoesNotCount` failed with `it has a field with the number 99`.
