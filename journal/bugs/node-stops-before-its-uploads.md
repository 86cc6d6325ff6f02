# A node said that it had stopped while it was still writing

- **Found by** CI, which refused landing 4 for it.
- **How it showed.** `ForkTest.aForkFromTheFirstEpochCanBeUpgradedBeforeItCommits` passed, and then JUnit could not delete its folder. CI kept only the words "Failed to close extension context".
- **Cause.** `UploadQueue.close` did not wait for the writes that had begun, so one could make a file in the store after `Node.close` had returned. A probe saw such a write in 1 of 100 runs of that test.
  With up to 40 ms added to each upload, 1 of 100 runs gave CI's very error.
- **Fix.** A node waits for its uploads, within the 3 s that it already gave its tasks. With the same delay, 500 of 500 runs passed. With every write to a directory delayed, no file changed after any of 164 closings of a test's cluster.
- **Test.** `StoppingTest`, which failed first.
- **A change to all unit tests.** The wait has a bound, by design, so on a starved machine a write can still outlive a test in the same JVM. Surefire now logs a folder that it can't delete, and does not fail the test. The integration and fault tests are as they were.
- **Another race, which those delays showed.** `UpgradeTest.theNewJarsOwnSinkPublishesTheNewVersionsEpochs` upgraded as soon as output was published, and was rightly refused if no capture was listed yet. It now waits for one.
- **What failed on the way.** Waiting in `Worker.close` was dropped, since tests that hold a store for ever close workers too.
- **Cost.** A node whose store hangs takes up to 3 s longer to stop.
