# Logs delay the records of short epochs

**Fixed.** The test is `UploadScheduleTest.logsDelayNoRecordByTwoEpochsHoweverShortThoseAre`, with `PacedLogsTest` and `S3FaultsTest.aPacedWriteReachesTheServerAPartAtATime`.

**Found** in the checks of 0.7.0, which listed it as a known issue.

**How it showed.** A node logged 4 MB/s in epochs of 500 ms, and its link narrowed to 200 kB/s. Output paused for 3.3 s, which breaks the brief's fourth promise.

**Cause.** [An earlier fix](short-epochs-starve-the-logs.md) counted shorter epochs as 2 s, one object of 128 KiB could always go, and logs gave way only after a second.

**Fix.** [A window](../receipts-for-logs.md) holds the bytes in the link to what drains in two epochs of any length. The pause is now 0.95 s.

**Cost.** Heavy logs fall behind if a read takes over a 12th of a short epoch, as they already did with long ones.
