# A part of a key that the code made hid dropped lines from a chain

**Found by** a tester of fixes, a model.

**How it showed.** A key had a constant field. Its chain lacked lines that production had dropped, so a replay of a fix that let them through counted 14 where the fixed pipeline would count 40.

**Cause.** A dropped line was taken only if it had the text of every part of the key.

**Fix.** `DroppedLines` reads up to 32 lines that did send the chain's records. A part that one of them lacks is made by the code, and a second search does without it.

**What failed.** We first took each line's key from the source's log, which does not hold the records that it sent.

**Test.** `DroppedInputTest.aLineNeedNotHaveAPartOfTheKeyThatTheCodeAdds` failed without the fix.

**What is left.** If the code makes the whole key, no line names it, and only `--wide` has the dropped lines. A made part that all of those 32 lines have by chance is still required.

**Cost.** Only for keys of several parts: those reads, and if a part is made, a second pass over the source's logs. Not measured.
