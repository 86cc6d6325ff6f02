# A new object that differs only in an unended row is held (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** A new, shorter object has a deleted one's name and first two lines, and another last row with no line feed. It waits, and `status` names it.
- **Cause.** Checksums are compared only at line feeds. [A fix](csv-object-with-an-unended-row-is-read-twice.md) widened this to objects that began as one unended row.
- **Not mended.** No code was tried. That fix stays: of the tester's 100 random objects, 26 went wrong with it, all in this way, and 41 without it.
- **Test.** The case, which is expected to fail.
