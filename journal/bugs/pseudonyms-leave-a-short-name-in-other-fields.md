# Pseudonyms left a short name in other fields

- **Found by** the independent check in `tools/`, a model, with `pseudonyms-leave-a-short-name-in-other-fields.sh`.
- **How it showed.** The surname Wong was replaced in its own field, and stayed in the note "Leave with Mrs Wong".
- **Cause.** A text of under five characters was replaced only as a whole value.
- **Fix.** It is replaced wherever it is a word, and anywhere if its script has no spaces. Part of a date or a number is no word. Texts are replaced in one pass, so that no stand-in is replaced again.
- **Test.** `PseudonymsTest.aShortTextIsReplacedWhereverItIsAWord`, which failed before the fix.
- **Cost.** A short value that is also an ordinary word is replaced there too, so `keep` may refuse if the bug depends on that word.
