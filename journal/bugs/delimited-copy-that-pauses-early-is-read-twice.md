# A copy of a file of length-delimited records that pauses early is read twice

**Open.** [The case](../../faults/known/inputs/delimited-copy-that-pauses-early-is-read-twice.sh) shows it. Release 0.3.0 doubles the records too.

- **Found by** the fixer of [the same bug in Avro files](avro-copy-that-pauses-early-is-read-twice.md), a model, late in landing 4.
- **How it shows.** A followed file of length-delimited records is read, deleted and copied back. The copy pauses in its first 4 KB, and all its records are output again.
- **Cause.** `ReturnedFile.ofShorter` takes a binary file that is too short for the old one's first checksum for a new one.
- **Tried.** No code. The milestones could judge such a file, but small daily files would then wait, and stop the pipeline when deleted, where they are read now. No tester was left to try that.
