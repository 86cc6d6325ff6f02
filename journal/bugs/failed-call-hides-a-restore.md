# A failed call hid a restore from the check of sinks that skip

- **Found by** a tester of fixes, a model, in landing 5. It came of [the fix for repeated shares](skipping-parallel-sink-stops-for-good.md), and was never released.
- **How it showed.** After a restore, a parallel sink's first call failed. In the repeat it skipped one part of the lost history and read three others. It ended with 276 of 300 records, and `status` showed no problem.
- **Cause.** The note that excuses a skip was one for the whole epoch, so reading any part wrote it. A second try and a new leader had the same hole.
- **Fix.** Each part has its own note. A node's answer names the parts that the sink left unread, and each of them must have one.
- **Test.** `ConnectorSinkTest.readingSomePartsDoesNotExcuseSkippingAnother`, which fails if all parts share a note.
- **What failed on the way.** A note for each share was dropped on paper, since a share can have both a part that the lost history had and one that it lacked.
- **Cost.** A sink that checks no times waits for one write to the store before each part, where it waited for one in each call. This was not measured.
