# The upgrade of a whole repair skipped the check of keys

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** After a repair from epoch 1, `upgrade --repair --unset` changed the keys, and a count began again.
- **Cause.** The check compared with production's state, of which such a repair has none.
- **Fix.** Parameters that differ from the repair's are checked against the repair's own state and code.
- **Test.** `RepairIT.theStateOfAWholeRepairIsCheckedAgainstOtherParameters`. It was written with the fix. The tester's script is what failed without it.
- **Cost.** Such an upgrade makes the trials of an ordinary one.
