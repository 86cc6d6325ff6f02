# The marks of a restore outlived their pipeline

- **Found by** a tester of fixes, a model, in landing 4. It came from the fix of [same-backup-twice-with-a-late-node-skips-input](same-backup-twice-with-a-late-node-skips-input.md), and was never released.
- **How it showed.** A restored pipeline was cancelled. After its retention, an empty object under `pipelines/P/told/` remained.
- **Cause.** The sweep of a spent pipeline did not know of that folder.
- **Fix.** `Sweeper` deletes the marks when it deletes the jars. No node writes one for a pipeline that has ended.
- **Test.** `LifecycleTest.theMarksOfARestoreGoWithTheJar` fails without the fix. Its first draft allowed five minutes, and failed with the fix too: in that run the whole last sweep, which takes the notes of output folders as well, came about an hour late.
  The likely reason is that the leader rested just before it. That was not looked into.
