# `apply` undid a repair, and its dry run hid refusals

**Found by** the check of the promises, by a model, from the manual.

**How it showed.** The manual said both.

**Cause.** Nothing recorded what a repair had replaced. The dry run only compared settings.

**Fix.** A repaired version notes the code and the parameters that it mended, and `apply` refuses to go back to them. A dry run makes those of an upgrade's checks that change nothing.

**Test.** `RepairIT`. It was written with the fix. It also has `upgrade --repair --unset`, which once could not remove a parameter that the repair had set, and was mended with no test.

**What failed on the way.** Looking at earlier versions would fail once they had expired. A node's check of an output can create a table, so a dry run leaves it out.

A tester, a model, then found that only the last repair was noted, which is mended. `apply` also refuses now if the pipeline was upgraded after it compared, so that two at once mix nothing.

**Cost.** A dry run compiles and tries changed code, and so takes as long as the checks do.
