# Parquet's values missed their columns' types

Scripts: `field/unmarked-parquet-text-becomes-base64.sh`, `field/parquet-json-column-cannot-be-read.sh`, `field/boolean-partition-cannot-be-read.sh`, `lake/boolean-partition-cannot-be-read-back.sh`, `functions/parquet-partition-with-a-leading-zero-stops-the-query.sh`.

**Found by** the independent checks of functions, of the lake and of use in the field, each, a model.

**How it showed.** York became `WW9yaw==`. A JSON column, `paid=true` and `mon=08` stopped the query.

**Cause.** Rows pass through JSON, which loses the file's types, and a folder's values are text.

**Fix.** The table names its text in the folder's option `text`, and `TextFields` converts it before it is logged. `PathValues` reads text as a boolean or a number.

**Test.** `ForeignTablesIT`.

**What failed on the way.** Nothing.

**Cost.** Rows with such a partition take the slow path of mended JSON. A URL that is given with `--in` needs `text` too.
