# `try` passed a range whose end had expired

- **Found by** a tester of the operator's tools, a model, with `try-passes-a-range-whose-end-has-expired.sh`.
- **How it showed.** `try --from --to` said identical and wrote corrections, though the later part of the range had been purged and the code changes a line there.
- **Cause.** `EpochRange.last` took the newest epoch that the manifest still had before `--to`.
- **Fix.** If the epoch after that one has been collected, the range takes it in, and so reports it as expired.
- **Test.** `ExpiredTimesTest.aRangeThatEndsThereCannotBeVerified`, which failed before the fix.
- **Cost.** None.
