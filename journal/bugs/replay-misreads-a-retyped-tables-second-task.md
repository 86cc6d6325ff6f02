# A replay converted only the first task of a retyped table

**Found by** the third landing's tester of the operator's tools, a model.

**How it showed.** A fix had the fields of a table's row change places. With two tasks of the table in the chain, `replay --code` printed 804 where a real run gives 1,200, and `keep` approved that.

**Cause.** [An earlier fix](replay-misreads-changed-table-rows.md) gives a table's readers the new type of row, once the table has been played. It gave that to the table's own later parts too, so their stored rows passed for converted.

**Fix.** An operator's own state keeps production's type in its opening.

**Test.** `ChangedRowsTest.rowsThatBuildOnOlderOnesAreConvertedInEveryTask`. Before the fix, it gave a total of 1400 for 1800.

**Cost.** None.
