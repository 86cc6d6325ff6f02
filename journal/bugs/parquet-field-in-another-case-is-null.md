# A field in Parquet whose name differed in case was NULL

- **Found by** a tester of earlier fixes, a model, with `parquet-field-in-another-case-is-null.sh`.
- **How it showed.** `ROW<zipcode INT>` read NULL from a file that has `zipCode`.
- **Cause.** [The check for columns](parquet-column-in-another-case-is-null.md) was not told of the fields within them.
- **Fix.** A script's jar lists the fields that it reads too, through rows, arrays and maps, and `RowFile` stops at another spelling.
- **Test.** `ForeignTablesIT.aFieldThatIsReadMayBeAbsentButNotSpeltInAnotherCase`, which was written with the fix and not run without it.
- **What failed on the way.** Nothing.
- **Cost.** A job that lived with such NULLs stops once it is upgraded.
