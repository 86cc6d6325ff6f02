# A repair does not pace the records that a fix adds as an input wakes (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** At parallelism 3, an idle file wakes with records that only the fix lets through. A real run writes 298 visits, and the corrected output has 9.
- **Cause,** by reading. Production's batch had only a watermark, so it did not wait out the idle tasks' grace. [`RecordedMerge.wouldHaveWaited`](try-adds-records-before-an-empty-task-has-spoken.md) leaves out only channels that have not yet spoken.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester.
- **Test.** The case `repair-does-not-pace-added-records-after-waking.sh`, which is expected to fail.
