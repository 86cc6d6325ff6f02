# Pseudonyms missed a value in hosted state

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** An address with an apostrophe stayed in a kept test, whose report said that it was hidden.
- **Cause.** Hosted text escapes an apostrophe, which `EscapedText` did not know. It also has bytes in Base64.
- **Fix.** That escape is undone like JSON's. Base64 in such a text is searched, and a value in it makes `keep` refuse.
- **Test.** `PseudonymsTest.aValueIsFoundInTheTextOfAHostedFunctionsState`.
- **Cost.** None.
