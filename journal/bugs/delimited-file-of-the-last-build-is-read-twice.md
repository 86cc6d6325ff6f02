# A delimited file that an earlier build of 0.4.0 began was read twice

- **Found by** a tester of fixes, a model, in landing 5. [Our fix](delimited-copy-that-pauses-early-is-read-twice.md) caused it. No release could have had it.
- **How it showed.** A file that was copied back gave 6,000 lines for 3,000 records.
- **Cause.** That cursor had no checksums of records, and `Milestones.plusRecords` began them in the middle of the file.
- **Fix.** They begin only at the start of a file.
- **Test.** `MilestonesTest`, which failed first.
- **What failed on the way.** Nothing.
- **Cost.** None.
