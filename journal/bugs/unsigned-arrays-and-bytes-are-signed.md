# Kotlin's unsigned arrays, and stored unsigned bytes, were signed

**Found by** a fixer, a model, as the limits of [an earlier fix](kotlin-unsigned-numbers-are-negative.md).

**How it showed.** A `UIntArray` with 4,000,000,000 was published with a negative number. `reprise state` showed a `UByte` of 200 as -56.

**Cause.** Only primitive fields were looked up in Kotlin's metadata, and the tools' marks knew only ints and longs.

**Fix.** Arrays of shorts, ints and longs are widened as single numbers are, under the same rules, and are stored as before. A `UByteArray` stays Base64. The plan lists unsigned fields of any width.

**Test.** In `KotlinUnsignedTest`, `soAreThoseInArrays` and `thePlanTellsTheToolsWhichAreUnsigned` failed first. `PrintersTest.smallNumbersThatAreMarkedAreShownAndReadAsUnsigned` covers the tools' side.
The arrays' metadata in the tests was not written by Kotlin's compiler.

**Cost.** Such an array is boxed on its way to an output. It was not measured.
