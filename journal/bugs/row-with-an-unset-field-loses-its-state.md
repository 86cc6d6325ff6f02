# An upgrade lost the state under a row with an unset field

- **Found by** an independent check of an earlier fix, a model. No release had it.
- **How it showed.** A hosted job of 0.7.0 was built again and upgraded, and its counts by a `Row` started afresh.
- **Cause.** A row gets its type's positions as it is copied. To be a key it is made by name again, and then had every field, where 0.7.0's text had only those that were set.
- **Fix.** `RowNames.MadeInPart` remembers the fields that were given. The others count only once they are not null.
- **Test.** Two cases of `RowsTest` failed before.
- **Cost.** An array of names for each copy of such a row. A later function that sets an unset field to null can't be told from one that reads it, so that key still differs from 0.7.0's.
