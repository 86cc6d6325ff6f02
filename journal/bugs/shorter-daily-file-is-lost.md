# A daily file that is shorter than the last, and starts like it, is not read

**Open.** [The case](../../faults/known/inputs/shorter-daily-file-is-lost.sh) shows it. Release 0.3.0 reads the file, so this is a regression.

- **Found by** a tester of fixes, a model, late in landing 3.
- **How it shows.** A daily CSV file has one name. One day's has the header and first row of the day before, and is shorter. It waits, and `status` names it. Once the usual job deletes it, nothing says that it was never read.
- **Cause.** `ReturnedFile.ofShorter` knows a deleted file by its first lines, and takes a shorter one with those for half of a copy, with no limit of time.
- **Tried.** No code yet. A wider form of it, from b1d4c39b, was [undone](digest-is-ignored-once-the-name-is-reused.md).
- **A direction.** Keep checksums at more lengths, so that most such files are seen to be new. A file that goes while it waits must stop the pipeline, as any unread file that goes does.
