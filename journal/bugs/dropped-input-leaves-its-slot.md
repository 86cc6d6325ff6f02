# An upgrade that dropped an input left its slot without a word

**Found by** the independent check of PostgreSQL in 0.5.0, a model, as a lead.

**How it showed.** It was confirmed by reading. The slot would keep the server's log for ever.

**Cause.** Only `cancel` and `reprise sql` asked what an input leaves behind.

**Fix.** `upgrade` and `apply` print what the earlier version's inputs hold and the new one's do not. The slot stays, as after `cancel`, since a fork may carry on from it.

**Test.** The end of `PostgresIT.anInputWithNoSnapshotGetsEveryChangeOnceItsCommandHasReturned`. It was not run without the fix, and does not try `apply`.

**Cost.** Two more reads of the manifest.
