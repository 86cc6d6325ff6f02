# Pseudonyms left copies within texts

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** A card's number stayed in a parameter and in a URL, and a name in JSON within a string.
- **Cause.** Numbers were looked for only as whole values, and texts only as they are spelt.
- **Fix.** Numbers of seven digits or more are replaced within texts, and refused in parameters. `EscapedText` finds texts behind the escapes of JSON and URLs.
- **Test.** `PseudonymsTest.copiesWithinTextsAreReplacedThoughTheyAreEscaped`. It was written with the fix. The tester's script is what failed without it.
- **Cost.** None measured. Base64 and other encodings still count as values that were derived.
