# Carrying on from 0.3.0 can stop an S3 output whose reader moves files

**Open.** [The case](../../faults/known/restores/upgrade-from-0.3.0-stops-a-moved-output.sh) shows it. No code was tried, as it was found too late for a fix to have a tester.

- **Found by** a tester of the operator's tools, a model, in landing 4. It comes of [the fix for uploads that have gone](s3-server-crash-loses-file.md).
- **How it shows.** Release 0.3.0 ends just after it has completed an epoch's uploads, and a reader takes the files. This release then says that they are in doubt, and waits for the operator. Nothing is lost or doubled.
  With six pipelines and epochs of 300 ms, the tester met it in two runs of two.
- **Cause.** The marks of 0.3.0 have no sample, so `Showing.trusts` can't tell a completed upload from one that the server lost.
