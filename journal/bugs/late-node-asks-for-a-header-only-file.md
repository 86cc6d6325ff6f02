# A late node asked for a file that had only a header

- **Found by** a tester of fixes, a model, in landing 4. It came from the fix of [late-node-after-forgetting-skips-deleted-input](late-node-after-forgetting-skips-deleted-input.md), and was never released.
- **How it showed.** A CSV file with only a header was read and deleted before a backup. The restored pipeline forgot it, the last leader joined late, and the pipeline stopped for that file, though nothing was lost.
- **Cause.** A file that gave no record leaves no digest, so its name seemed never to have been had.
- **Fix.** `ReadByAnother.neverHad` passes over such files, also when it picks the oldest deleted one.
- **Test.** `ReadByAnotherTest.aFileThatGaveNoRecordIsNotAskedForAndHidesNoOthers` first failed.
