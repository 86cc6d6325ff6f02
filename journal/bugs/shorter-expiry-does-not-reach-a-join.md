# A shorter time to live did not reach a join

Script: `streams/shorter-expiry-does-not-reach-a-join.sh`.

**Found by** the tester of SQL's streams, a model.

**How it showed.** A row outlived its 2 s, if its key had a row from before the upgrade.

**Cause.** A key's timer was set only if it had none, and a list expired only from its front.

**Fix.** An earlier deadline moves the timer. A list notes whether its deadlines are sorted, and a sweep sorts one that is not.

**Test.** `StateTtlTest.aShorterTimeHoldsForTheRowsThatFollow`.

**What failed on the way.** Nothing.

**Cost.** One more small value for each key and side. Until its old rows have gone, each sweep rewrites a key's list.
