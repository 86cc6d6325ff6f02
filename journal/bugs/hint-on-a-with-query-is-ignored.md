# OPTIONS on a WITH query was ignored

**Found by** the tester of SQL, a model, with `options-hint-on-a-with-query-is-ignored.sh`.

**How it showed.** The query read the table's own folder.

**Cause.** Calcite drops the hints of a name that WITH gave.

**Fix.** `HintReader` refuses it, as it is refused on a view.

**Test.** A case in `refusals.sql`, which failed before the fix.

**What failed on the way.** Nothing.

**Cost.** None is known.
