# A file that 0.3.0 began to read is read twice if it is copied back

**Open.** [The case](../../faults/known/inputs/file-of-0.3.0-copied-back-is-read-twice.sh) shows it. No code was tried, as it was found too late for a fix to have a tester.

- **Found by** a tester of the operator's tools, a model, in landing 4. Release 0.3.0 has it too.
- **How it shows.** A followed file that 0.3.0 began is deleted, copied back, and seen half copied. Its records are published again.
- **Cause.** `FollowedFile.take` notes the checksums of a file's first lines only when it reads from offset 0, and `ReturnedFile.ofShorter` takes a shorter file for new if there are none.
