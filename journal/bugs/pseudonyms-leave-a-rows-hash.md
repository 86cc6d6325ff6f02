# Pseudonyms left the hashes of a change stream's rows

**Found by** the author of the order of changes in folders, a model, and shown by the check of that family, another model. No release had it.

**How it showed.** A test that was kept with `--pseudonyms email` still had `reprise_row`, an unsalted hash of a key's old row. Anyone could check guesses at the address against it.

**Cause.** Only the named fields' own values were replaced.

**Fix.** Each such hash gets a stand-in, in records, values and lists alike, so equal ones stay equal.

**Test.** `FingerprintsTest`.
