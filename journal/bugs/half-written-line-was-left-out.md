# A job succeeded without a line that was half written at its submission

**Found by** the independent list of promises, by a model, among the manual's caveats.

**How it showed.** The line was left out, with a warning in the node's log.

**Cause.** A bounded file was read only up to its planned length.

**Fix.** `BoundedFile` reads on to the end of that line. If the file has grown and the line is still open, it waits and says so, unless `lost=` names the file.

**Test.** Two in `BoundedFolderTest`, which fail without the fix, and one in `ChangedInputTest`. Two of them used to expect the line to be left out.

**Cost.** A job waits for a writer that has died in that line. A file that has not grown still ends with its unended line, since many whole files do.
