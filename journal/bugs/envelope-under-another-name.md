# An envelope with contents under a name of its own was read as its record

Script: `envelope-under-another-name.sh`.

**Found by** a fixer, a model, as the limit of [an earlier fix](wrapper-shares-a-name.md).

**How it showed.** `{"id":"event-1","type":...,"order":{"id":...,"customer":...,"cents":...}}` gave the event's id and nulls.

**Cause.** `WrapperCheck` knew contents only by eight usual names.

**Fix.** In JSON and Avro, the name of the record's class is a ninth. Under any other name, an object is a bad record if it lacks more of the inner object's fields than it has at all, and has
an unknown label, such as `type` or `source`, that the inner one lacks. A record that holds another of its own kind has the same unknown fields as that.

**Test.** `ForeignFieldsTest.anEnvelopeIsKnownByItsShapeOrByItsRecordsName` failed with `Expecting empty but was: ["{"id":1,"buyer":null,"cents":null}", ...`.
`aRecordThatHoldsAFullerOneOfItsOwnKindIsNoEnvelope` guards sound lines.

**What failed on the way.** At first any unknown field counted as a label. A model that tested the fix showed that this refused a product with its `stock` and its `seller`
(`related-object-is-taken-for-contents.sh`). The second test failed on such a line with `it lacks "buyer"`.

**Limits.** No rule can be exact, since one line can mean both things. `{"id":1,"referrer":{"id":2,"name":"Ann"}}` is read as a record whose name is null, as it is written.
So is an envelope with no usual name for its contents or its labels.
A sound line that has such a label, and under half of the fields of an object inside it, is refused, with the advice to add that field to the record.

**Cost.** An object with unknown fields and under half of its record's is scanned again. It was not measured.
