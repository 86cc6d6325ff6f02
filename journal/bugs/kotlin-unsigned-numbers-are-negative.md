# Kotlin's unsigned numbers were negative

**Found by** a tester of clients, which is a model, as a lead. A fixer, also a model, showed it on release 0.3.0.

**How it showed.** A `UInt` of 3,000,000,001 was published as -1294967295, and input of 4000000000 was a bad record.

**Cause.** Kotlin keeps them in signed primitives, which is all that reflection shows.

**Fix.** They go the way of [Protobuf's](unsigned-numbers-are-negative.md), under the same rules: they are stored as before, are unsigned in JSON and CSV, and fail an event that would make them negative in Avro.
`KotlinMetadata` reads each property's type from the annotation that the compiler writes.

**Test.** `KotlinUnsignedTest`, whose first form failed before the fix. By hand, a pipeline ran on 0.3.0 and then on this release, and `audit` found all epochs identical.

**What failed on the way.** The first fix went by the hash in a getter's name. It missed private properties, and value classes around an unsigned number.

**Limits.** Arrays such as `UIntArray`, and a stored `UByte` or `UShort` in the tools, stayed signed until [landing 4](unsigned-arrays-and-bytes-are-signed.md). No mend of them was tried.

**Cost.** JSON and CSV of such a type box these numbers. It was not measured.
