# A backlog stopped for good at the usual way to widen a column

- **Found by** a tester of earlier fixes, a model, with `backlog-of-a-column-swap-stops-for-good.sh`. No release had it.
- **How it showed.** A wider `numeric` was added and filled, the old one dropped, and the new one renamed. The input stopped, and asked for the old names back.
- **Cause.** [An earlier fix](capture-gives-a-backlogs-value-to-another-column.md) took the two for one type, and the filling's old rows had NULL in the new column.
- **Fix.** If the former column was dropped, other digits or another length make another type, and a NULL counts as not yet filled.
- **Test.** `TableWatchTest.aColumnMayBeReplacedByACopyWithinTheBacklog`. All three cases failed before.
- **Cost.** If such a column was no copy, earlier changes give the dropped one's value, as in 0.5.0. That is a known issue.
