# A copy shared its original's slot and group

**Found by** the independent check in `upkeep/`, a model, as a lead from the code.

**How it showed.** It was not run before the fix. A copy that was set up as the guide says had its original's URLs, and so its slot and its group. A fork also took a slot that did not exist.

**Cause.** Only a fork got the connectors' rules for inherited inputs. Nothing recorded that a copy was meant to run beside its original.

**Fix.** A node that gives a used store a new secret notes that. `restore` then treats the inputs as a fork's. For a fork, or a stopped pipeline's new URL, a node also checks that the slot has the changes after the cursors (`CursorSurvey`).

**Test.** `PostgresIT.aCopyBesideItsOriginalLeavesThatItsSlotAndItsGroup`. It was written with the fix.

**What failed on the way.** Asking whether the original runs would miss one that is only down for a while. A running pipeline moves its own slot as it is checked, so its upgrades are not.

**Cost.** One more query of a node for each such input.
