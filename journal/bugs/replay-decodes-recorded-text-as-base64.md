# A replay decoded Parquet's text as Base64 for a new BYTES column

- **Found by** the check of SQL's values, a model.
- **How it showed.** `replay --code` judged a script that asks for a column as bytes on text that production had recorded as it was. A cluster would give it the text's UTF-8.
- **Cause.** The replay refused only if production had asked for that column as text. It may also not have declared the column, or have had plan version 1.
- **Fix.** The replay cannot verify if production did not ask for the column as bytes, and has recorded a value in it.
- **Test.** `OtherUrlsTest.whatMayHaveBeenRecordedAsTextIsNotTakenForBytes`.
