# An upgrade from 0.3.0 stops an output whose files are moved

**Open.** Release 0.3.0's leader is killed just after it has completed an upload to S3, and a reader takes the file. After the upgrade, the output asks once about that epoch. The case of this name shows it. The last landing made no attempt beyond the one below.

## The attempt

Release 0.3.0 marks only epochs that have files. So where the earlier mark had no sample, `Showing.trusts` listed that epoch's files by their names, and trusted the upload if none was left.
The case then passed. Without it, a new test in `PublishingTest` had failed with "can't tell whether".

We undid it, because 0.3.0's marks have no witness either. If the old leader's uploads were aborted or lost before the new one came, behind a reader that moves files, the bucket would look
[just the same](destroyed-copy-behind-a-busy-reader.md#why-s3-stays-open), and the file would be lost in silence. That was reasoned, and not run. Release 0.3.0 has that loss, but this one asks.
The stop loses nothing, comes at most once for each output, and is avoided by stopping the pipeline before its nodes.
