# Change capture knew only a few of the ways to alter a table

Covers `cdc-misses-a-column-dropped-and-added.sh`, `cdc-misses-a-dropped-expression.sh`, `cdc-misses-a-renamed-enum-value.sh`, `cdc-misses-an-unlogged-bulk-load.sh`, `cdc-misses-changes-while-unpublished.sh`, `cdc-leaves-out-inherited-rows.sh`, `cdc-deferrable-key-loses-rows.sh`, `cdc-stops-at-vacuum-full.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** Counts stayed wrong and copies lacked rows after plain migrations, with no problem shown. `VACUUM FULL` stopped an input for nothing.

**Cause.** The input compared the columns' names and types twice a second, and took all else for harmless. Changes that followed an alteration could commit before that look.

**Fix.** `CatalogLook` reads all that decides what the rows are: columns by number, the labels and fields of their types, the key, children, persistence, and each way in which the publication has the table. `TableWatch` stops at any difference that is not known to be harmless, and no change is given before a look that follows its commit. A new file is known to be from `VACUUM FULL` if the table for large values is the same, or if a row is older than the last look. Tables with children or a deferrable key are refused, since their key does not tell rows apart in the log. The cursor keeps the new facts in a field that 0.5.0 takes for one digest, so this works at level 5.

**Test.** `TableWatchTest`. Its new cases were written with the fix, and those of these bugs fail on the code before it. `RandomMigrationsTest` holds for 500 seeds. Five of them failed at first, because the test judged a quiet table in the half second before the next look. It now makes the reader look.

**What failed on the way.** Leaving out a column's `xmin` when its default is written into the rows would miss `ALTER TYPE … USING` on that column. The first version took a new column with a default, followed by `VACUUM FULL`, for harmless.

**Cost.** Up to two more queries for each transaction while the input is caught up, and fewer under a backlog. That was not timed. Some harmless changes stop the input, such as a new owner for the publication. A task that goes back to a node of 0.5.0 just after a `VACUUM FULL` stops until it is on a new one.
