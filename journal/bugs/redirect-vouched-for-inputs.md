# A redirect vouched for followed folders

**Found by** a tester of an earlier round, a model (`redirect-skips-a-file-that-no-note-names.sh`).

**How it showed.** After a restore by `upgrade --redirect`, a deleted file was skipped with only a general warning.

**Cause.** The redirect took an output folder's notes for a list of all that was read. A note is written after its commit, so it may be behind.

**Fix.** Only `--inputs-whole` vouches. The code that judged whether notes were complete is gone, with the three tests of it. Leaders still write `.left`, for a cluster that goes back to 0.5.0.

**Test.** `AwaitedRestoreTest.aRedirectDoesNotVouchForTheInputWhateverTheFolderHasNoted`, seen to fail.

**What failed on the way.** Nothing.

**Cost.** A documented step now needs `reprise restore`.
