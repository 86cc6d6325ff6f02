
**Found by** a model; it was among the known issues of 0.6.0.

**How it showed.** Under `altered=ignore`, a wider column with other values took the name `price`, and the backlog gave the former column's values.

**Cause.** A column of another type was taken for the former one's replacement, and its values were not looked at.

**Fix.** The two columns' values are compared whatever their types, and agree if each becomes the other when cast. The script's own type was not used, since no stored script tells its input that. The cursor also keeps the columns' numbers from before an excused migration, so a dropped column no longer hides which one has the name. `RandomMigrationsTest.anExcusedBacklogGivesThePresentColumnsValuesOrStops` tests both.

**Found later** by the check of PostgreSQL, a model: a column that was added and dropped within the backlog still hid the next one's place, as when a column is replaced twice. If a name is known to have changed hands, each later column whose own name has gone is now compared. `TableWatchTest.theSecondReplacementInABacklogIsComparedToo` tests that.
