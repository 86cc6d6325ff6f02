# A pipeline that a restore had lost was submitted again

**Found by** a tester of the second landing, a model, as a lead.

**How it showed.** A restored store lacks every pipeline that is newer than its backup, so `apply` submits each again, into the table or topic that has its records.

**Cause.** `submit` looked for a namesake only in folders.

**Fix.** `LostNamesake` reads the mark that each pipeline leaves under its name. If the store does not know that attempt, and has ever been restored, `submit` needs `--republish`.

**Test.** `FamilyPlacesTest.aPipelineThatARestoreHasLostIsNotSubmittedToItsPlaceAgainUnasked`. It was written with the fix.

**What failed on the way.** Without the test for a restore, a new store could not use an old table. Release 0.5.0 and at-least-once outputs leave no such mark.

**Cost.** `submit` reads each connector's marks.
