# A rewind left a message's metadata, and refused a table with an interval

**Found by** the independent check of the operator's tools, a model, after 0.7.0.

**How it showed.** A step back left an undone Kafka message as its key's last, with its wrong timestamp, because the earlier one had the same value. And a table with a `Duration` in an `interval` column could not go back, even to epoch 1.

**Cause.** Messages were compared by value alone, and every held row had to parse as the output's record.

**Fix.** Only what is proved equal is left alone. Headers are compared, and so is a timestamp that a record gave. A held row that does not parse differs, and only its key is needed. A space in a `char(1)` column is read as a space.

**Tests.** `TableDifferenceTest.aMessageIsLeftAloneOnlyIfItsHeadersAndItsGivenTimestampAreAsTheyWere`, and the mishap `UNREADABLE_ROW` of `GoingBackModelTest`. Both failed without the fix.

**Cost.** A rewind writes more keys again. A backup still has no copy of a table with a `Duration` in an `interval` column, and says so: a column's schema does not tell a `Duration` from text, whose spelling must stay.
