# Pseudonyms replaced a key that only the fix spells

- **Found by** a tester of the operator's tools, a model. It came from [the mend of maps' keys](pseudonyms-leave-keys-of-a-named-map.md).
- **How it showed.** The bug asked for `"mail"`, and the fix for `"email"`. `keep --pseudonyms contact` replaced that key, and then said that the bug depends on the real values.
- **Cause.** Only production's jar was searched for the keys that code spells.
- **Fix.** The fix's jar is searched too.
- **Test.** `LeaksTest.aKeyThatOnlyTheFixSpellsStaysToo`. Before the fix the key was `"peolns"`. That run looked for the wrong key, and the test was then corrected.
- **Cost.** `keep` reads one more jar.
