# A restore with no node forgot that a copy was apart

**Found by** a tester of the fourth landing, a model.

**How it showed.** Somebody ran `reprise restore` on a copy with its own secret while its nodes were down. The next restore took production's replication slot unasked.

**Cause.** The note that a copy is apart names the store's home, and that command gives the store a new one.

**Fix.** `StoreCopy.declareRestored` carries the note over.

**Test.** `PostgresIT`'s copy of an ended pipeline now takes that step.

**What failed on the way.** Nothing. The two writes are not one step, so a command that is killed between them still loses the note.

**Cost.** None.
