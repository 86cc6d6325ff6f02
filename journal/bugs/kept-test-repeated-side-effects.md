# A kept test repeated production's side effects, and passed a wrong new field

- **Found by** an independent check, a model, of other people's habits (`wild`), in release 0.7.0. The manual had warned of both.
- **How it showed.** Each run of a kept test appended a line to the file that production's parameter named. A test passed when the output gained a tax of -1.
- **Cause.** Only commands confined the code. Approved files passed over any field that a record had gained, so that tests would last.
- **Fix.** A test is confined as `replay` is, and fails even if the code catches the refusal. `Incident.allowingIo` lifts that. A field that nobody approved fails the test. Each bundle that this release writes says that it is strict, so the tests of earlier releases run as they did.
- **Tests.** `IncidentTest.aSideEffectIsStoppedAndFailsTheTestUnlessItIsAllowed` and `aFieldThatNobodyApprovedFailsTheTest`.
- **Cost.** A new field needs one run with `-Dreprise.approve=true`. A lambda, or a definition that the test has set up with more than simple values, can't be loaded again, and so is not confined. `keep` writes neither.
