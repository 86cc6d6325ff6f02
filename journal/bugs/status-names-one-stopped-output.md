# After a restore, `status` named only one of two stopped outputs

**Found by** a tester, a model.

**How it showed.** The operator learnt of the second output only after redirecting the first.

**Cause and fix.** The outputs of an epoch are published side by side, and only the first failure was kept. Each output is now tried, and the problem has every failure. An output that has no records in the waiting epoch is still not asked.

**Test.** `RestoredStoreTest.statusNamesEveryOutputThatHasStopped` failed without the fix, as the problem named only `left`. **Cost.** None.
