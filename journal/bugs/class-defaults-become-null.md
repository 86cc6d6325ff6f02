# A class's defaults became null

Script: `known/class-defaults-become-null.sh`.

**Found by** the project's own documents, which admitted it.

**How it showed.** A line that lacked `currency` gave null, though the class had `String currency = "EUR"`.

**Cause.** No initializer ran when a value was decoded.

**Fix.** Under `Rule.DECODING`, JSON, CSV and Avro ask `FieldDefaults` for a field that the input lacks. It takes the field from an instance that the
constructor without parameters makes, inside the event, so a clock or a random id is recorded. Where there is no such constructor, `InitialValue` works a
constant out from the class file, and any other initializer makes a bad record that names the field.

**Test.** `InitializersTest`. Before the fix `aDefaultNeedsNoConstructorIfItIsAConstant` failed with `Expecting actual: ["{'currency':null}"]`, and
`aFieldThatTheInputLacksHasItsDefaultButANullStays` with `field tries: it is missing`.

**What failed on the way.** Calling another constructor with made-up arguments was set aside: one that adds its argument to a list would give that as the
default. Working out any initializer from the class file would read the clock unrecorded, so only listed calls are made.

**Limits.** Kotlin's defaults for some of a constructor's parameters were not seen, until [a later fix](kotlin-default-is-not-applied.md).

**Cost.** A type with defaults is read by the general parser alone, since a line that fits no skeleton is parsed twice. It was not measured.
