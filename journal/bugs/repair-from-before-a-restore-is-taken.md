# A repair of the lost history was taken after a restore

Script: `restores/repair-from-before-a-restore-is-taken.sh`. The independent check of restores, a model, found it.

**Cause.** A repair was matched to its pipeline by the numbers of the last epoch and its attempt, and a restored store uses both again.

**Fix.** `repair.json` holds that epoch's time of commit, which must match. A repair of 0.3.0 has none, so the count of records that its inputs had read must match instead.

**Test.** `RepairFolderTest`.

**Cost.** None.
