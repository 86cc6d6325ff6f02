# Pseudonyms left a key in a change stream's cursor

- **Found by** the independent check in `tools/`, a model, with `pseudonyms-leave-a-key-in-the-change-streams-cursor.sh`.
- **How it showed.** A test that was kept from a table's first copy held a customer's e-mail address.
- **Cause.** The cursor's note has the last key that was copied, URL-encoded. That row is not in the bundle, so nothing knew of the value.
- **Fix.** A bundle with pseudonyms has no cursor's note. No replay reads them.
- **Test.** `LeaksTest.noCursorKeepsItsNoteWhichMayQuoteARecord`. It was not run without the fix.
- **Cost.** None.
