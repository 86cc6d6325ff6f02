# A search said no to a script's nested key, NULL key or Avro time

**Found by** an independent tester, a model.

**How it showed.** `state get`, `find` and `trace` exited with 1 for what was there.

**Cause.** `null` was read as text. A nested key is kept as a digest, so the typed value was another key. Avro has a `TIMESTAMP` as an instant in UTC.

**Fix.** `null` is tried as both. A nested value is refused, with the ways to go on, since its digest depends on types that the plan lacks. A time with no offset also finds that time in UTC.

**Test.** Two in `ScriptKeysTest`.

**Cost.** None.

**The fix refused a text key such as `[42]`,** which 0.7.0 found, as another model saw. Such a key is now looked for as text, and refused only if nothing is found. `ScriptKeysTest` has it.
