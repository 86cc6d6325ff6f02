# Pseudonyms left values behind some escapes

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** `keep --pseudonyms` left a number after `%20`, and in nested JSON a text with a line feed, a backslash, or a plus beside an escape.
- **Cause.** One pattern undid some of JSON's escapes and all of a URL's at once, and numbers were sought only in the escaped text.
- **Fix.** Escapes are undone a layer at a time, with both meanings of a plus. Texts and numbers are sought in each reading.
- **Test.** `PseudonymsTest.eachLayerOfEscapesIsUndoneByItself`. It was written with the fix, and not run without it.
- **Cost.** More scans of each text, which were not timed. A URL that is encoded twice is still decoded only once.
