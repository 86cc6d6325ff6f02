# A late node said nothing once the restored pipeline had forgotten a file

**Narrowed** in landing 4. Release 0.3.0 skips the input after any restore.

- **Found by** the fixer of [restore-skips-deleted-input](restore-skips-deleted-input.md), a model, in landing 3.
- **How it showed.** A file was read and deleted after the backup. The node that remembered it joined after the restored pipeline had forgotten files of its own, and the file was skipped in silence.
- **Cause.** The node could not tell a file that the pipeline had read and forgotten from one that it had never read, so it asked for none.
- **Fix.** The pipeline keeps a digest of each forgotten file, which has the hash of its name. The node now asks for the files whose names are neither remembered nor among the digests (`ReadByAnother.neverHad`).
  If the oldest deleted file of its note is one of them, it asks for the lost history's forgotten files too.
- **Tests.** `RestoredInputsTest.aLateNodeTellsAForgottenFileFromOneThatWasNeverRead` first failed with "the condition never came to hold". Its other shape checks that a file which was read and forgotten is not asked for.
- **Cost.** Such a node reads the input's digests once. It also asks for a file that the restored pipeline read only under another name, and the operator must give that one up. Not measured.

**What is left.** If the restored pipeline has forgotten files and has had one of the same name, the node still says nothing (case (since [settled](../restores.md))).
Nor does it once the epochs from around the restore have expired. Comparing the digests' bytes was set aside without code: the lost history may have read only the start of a file that the restored one read to its end,
and a digest can't show that one is the start of the other. To ask anyway would have the operator put back a file that was read, and so double its records.
