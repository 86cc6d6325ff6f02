# Avro values were altered as they were read or written

Scripts: `clients/avro-long-is-rounded.sh`, `clients/avro-millis-taken-for-micros.sh`, `clients/avro-long-is-no-decimal.sh`,
`services/registry-bytes-gain-a-length.sh`, and `avro-decimal-string-is-published-as-junk.sh`.

**Found by** the independent checks of clients and of services. A tester of clients found the last before this round's first landing. All are models.

**How it showed.** A `long` was rounded into a `float`, and was refused by a `BigDecimal`. Milliseconds went into `tsMicros` unchanged. A registry's
plain bytes lost or gained a byte. A generated `BigDecimal` that its schema holds as text was published in Reprise's own binary form.

**Cause.** Each was a case that the code had not thought of: a cast with no check, a unit that was checked in one direction only, Confluent's exception
for the schema `"bytes"`, and a copy of canonical bytes that took any class for the schema's type.

**Fix.** Under `Rule.DECODING`, a whole number must come back as itself, milliseconds stop at a field whose name has another unit, and a registry's
bytes have no length. Output writes any value that its schema holds as a string as its text, also in a map's key. That happens at publishing, so it needs no rule.

**Test.** `WritersMeaningTest`: `aLongGoesIntoAnyNumberThatHoldsItAndNoOther`, `aFieldThatNamesAUnitTakesNoOther`, `aRegistrysBytesHaveNoLength` and
`aDecimalThatItsSchemaHoldsAsTextIsPublishedAsText`.

**What failed on the way.** The check of units first used the same endings as the old one, which include "us" and "day". That would have stopped a field such as `validUntilDay`.

**Cost.** Plain bytes that an earlier release wrote through a registry are now read with their length in front.
