# A lookup join missed a `char(n)` key that had its padding

**Found by** the tester of SQL and connectors, a model.

**How it showed.** `'LDS  '`, as PostgreSQL itself exports it, joined nothing.

**Cause.** The server found the row, but its cast to text cut the padding from the answer, and the join then compared the keys again.

**Fix.** The answer spells such a key as the question did.

**Test.** `PostgresFinderTest.aPaddedKeyIsSpeltAsItWasAskedFor`, which fails without the fix.

**What failed on the way.** Always padding the answer would have broken the joins by `'LDS'`, which worked.

**Cost.** None.
