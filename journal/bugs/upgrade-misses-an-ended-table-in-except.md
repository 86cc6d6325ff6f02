# A new `EXCEPT` or `INTERSECT` missed a table that had ended

**Found by** a model that tested the third landing's SQL, which saw it once.

**How it showed.** An upgrade added `… EXCEPT SELECT … FROM d` after `d` had been read. It was accepted, and subtracted nothing.

**Cause.** `ScriptWiring` looked for spent tables only on the two sides of a join. These two are planned as counts over a union.

**Fix.** `ScriptOutline.comparedBy` takes each branch of such a union for a side. The upgrade is refused, as for a join, since the rows will not come again.

**Test.** `ScriptUpgradeTest.aNewComparisonOfSetsNeedsRowsThatHaveNotBeenRead`, which failed first.

**What failed on the way.** Refusing every new union with a spent branch would have refused a new query on an archive and its stream.

**Cost.** A count that is written by hand in the same shape is refused too, and needs `--keep-state`.
