# Parquet's text was decoded as Base64 for a BYTES column

- **Found by** the check of use in the field, by a model, with `nested-parquet-text-as-bytes-is-decoded.sh`. A column that is not nested had it too.
- **Cause.** Rows pass through JSON, where bytes are Base64 and so can't be told from text.
- **Fix.** From plan version 2, a table names its bytes in the folder's option `bytes`, as it names its text, and `TextFields` converts them before they are logged. A replay can't verify a fix that reads as bytes what production recorded as text.
- **Test.** `ForeignTablesIT.textIsNotTakenForBase64`.
