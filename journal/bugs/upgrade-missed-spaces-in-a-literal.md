# An upgrade missed spaces after a line end in a literal

**Found by** reading.

**How it showed.** The filter on a temporal join's table could change in such spaces, and the stored rows were kept.

**Cause.** The outline's steps were cut into lines, and each was stripped, even within a literal.

**Fix.** A step goes on through its literals' line ends.

**Test.** `JoinFilterUpgradeTest`.

**Cost.** None.
