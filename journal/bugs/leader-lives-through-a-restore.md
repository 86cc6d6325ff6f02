# A leader that lived through a restore tore the restored store

Script: `restores/leader-lives-through-a-restore.sh`. The independent check of restores, a model, found it.

**How it showed.** The leader went on from the history in its memory. Its next summary hid the hole, and named state that had gone with the old store.

**Cause.** Nothing asked whether the last change that a leader knew of was still there.

**Fix.** An append, a refresh, a summary and a sweep first check that it is, or is under a boundary. If it is not, the leader hands over, and the next one reads the manifest afresh. The manual now says how to take a backup and restore it.

**What is left.** A store that goes back by less than one change loses only uploads of the open epoch, which nothing notices before the commit. So does one that goes back between the check and the write.

**Test.** `ManifestTest.aWriterAddsNothingToAStoreThatHasBeenPutBack`.

**Cost.** One more request before each append. Not measured.
