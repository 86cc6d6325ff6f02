# A deleted row came back in an old form

**Found by** the independent check of scripts, by a model. The case was `deleted-row-returns-in-an-old-form.sh`.

**How it showed.** With a lifetime, an order's copy expired in a join. The order was updated, and then deleted. The keyed output got the order as it was before the update, and kept it.

**Cause.** The join dropped the update's retraction, so `Changelogs.upserts` hid the old row beneath the new one. Hidden rows shared their key's deadline, and each new row renewed them all.

**Fix.** `RowDeadlines` keeps the deadline that each live row came with, and a row that is past it is never shown again. In plan version 3, a join on the way to a keyed output dates its results even if its inputs have no dates.
A unique key for joins was rejected, since it mends only a join on both sides' keys, and not orders joined with their customers.

**Test.** `EarlierRowsTest.aDeletedRowDoesNotReturnInAnOldForm`, with three joins and both kinds of output.

**Cost.** With a lifetime, a fingerprint and an entry of a map for each live row before such an output. A second join on that way stores its rows with dates.
