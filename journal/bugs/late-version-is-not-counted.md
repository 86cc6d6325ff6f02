# A late version in a temporal join was not counted

- **Found by** the check against public scripts, a model, with `late-version-is-not-counted.sh`.
- **How it showed.** Rows had been joined with an old rate, and `status` counted nothing as late.
- **Cause.** `TemporalJoins.asOf` counted only the late rows of its left side.
- **Fix.** It counts a version too, if rows of its time may have been joined.
- **Test.** `TemporalJoinsModelTest.aVersionIsLateIfItIsMoreThanTheLagBehind`.
