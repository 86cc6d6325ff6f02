# A record in an `Optional` or a list could change a key unasked

**Found by** a tester of the last fixes, a model. Release 0.7.0 has it too.

**How it showed.** A key printed an `Optional<Place>`, and `Place` gained a field. No capture had such a record, so `upgrade` passed, and those keys' counts began again.

**Cause.** The digest of a key's code met only a field's erased type, so `Place` was in no digest.

**Fix.** It also meets the jar's classes among a field's type arguments and an array's elements.

**Test.** `OriginChangesTest.anAdditionThatAKeyCanNoticeCounts` failed without the fix for an `Optional` and for a map of lists.

**Cost.** A field that is added to a list's elements now [asks](added-field-or-constant-was-refused.md) where one in a nested record did, which is behind a key that can't be followed.

**Left.** The next tester found that a key which [prints the whole input record](../../faults/known/upgrades/key-that-prints-its-whole-record-passes.sh) reads no field, so its digest meets no class. The digest would have to meet the type of whatever a key's function is given. That was not tried, as it would ask at most added fields.
