# A CSV object was never read if the last of its name had one row and no final line feed

- **Found by** a fixer, a model, who was reading `ReturnedFile` in landing 5. It was never released.
- **How it showed.** An object had a header and one row with no line feed, and was read and deleted. A shorter one came under its name, with the same header and another row. It was not read, and nothing named it.
- **Cause.** The old one's only checksum of a start was its header's. The new one matched it, and was taken for a bare header without a look at what followed.
- **Fix.** A file that goes on after the header, where the old one has no checksum, is new.
- **Test.** `FollowedFolderTest.aShorterObjectIsReadThoughTheLastHadOneRowWithNoLineFeed` first failed, with the row missing.
- **Cost.** A slow copy of a CSV file whose first row is over the limit of 16 MiB now counts as new, as one without a header did.
