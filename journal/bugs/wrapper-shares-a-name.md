# An envelope that shared a name was read as its record

Script: `known/wrapper-shares-a-name.sh`.

**Found by** the project's own documents, which admitted it.

**How it showed.** A CloudEvent gave the envelope's `id` and nulls, though the order was under `data`.

**Cause.** `WrapperCheck` looked only at objects that had none of the record's fields.

**Fix.** Under `Rule.DECODING`, in JSON and Avro, an object is a bad record if an unknown field with one of the names that envelopes use has as many of the
record's fields as the object, and one that it lacks.

**Test.** `ForeignFieldsTest.anEnvelopeThatSharesANameWithItsRecordIsNotTakenForIt` failed with `Expecting empty but was: ["{"first_name":null,"id":1}", ...`.
`aRecordMayHoldAnotherThatIsLikeIt` guards sound lines.

**What failed on the way.** The suggested fix, to refuse whenever a missing field lies deeper, was set aside. It would refuse
`{"id":1,"referrer":{"id":2,"name":"Ann"}}`, which is sound.

**Limits.** An envelope whose contents have a name of its own, such as `order`, can't be told from that sound line, and is still read as the record.

**Cost.** An object with an unknown object in it is scanned again. It was not measured.
