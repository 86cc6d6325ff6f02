# Respelling keys took quadratic time

**Found by** the tester of the last fixes to SQL and connectors, a model. The fix for respelt keys in 90caf43e0 caused it, so no release had it.

**How it showed.** An epoch with tens of thousands of deletions and updates under a `citext` key held its output for over a minute, whether or not a key was respelt.

**Cause.** `RowLoader.respell` joined the staged rows with the staged deletions. That table has no statistics, and PostgreSQL chose nested loops.

**Fix.** The deleted spellings are gathered by key, and joined by a full join, for which the server has no nested loop. An `ANALYZE` was not tried, since it would still leave the choice to estimates.

**Test.** `PostgresSinkTest.manyKeysAreRespeltAtOnce`.

**Cost.** One more sort of an epoch's deletions, for such keys only.
