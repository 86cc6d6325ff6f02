# Leads about SQL's functions and tables

The independent checks, by models, of SQL's functions, of the field and of incidents left these leads. Those that were tried ran through `reprise sql`, on 39745c5f.

| Lead | What was found |
|---|---|
| A zoned time under `ignore-parse-errors`; a parameter's hint; `money` and `bytea[]` in a lookup; `find --field` with a time; deflate and Brotli | Real, and [mended](bugs/small-leads-in-sql.md) |
| A new `EXCEPT` with an ended table | Real, and [mended](bugs/upgrade-misses-an-ended-table-in-except.md) |
| A Parquet column in another case | Real, and [mended](bugs/parquet-column-in-another-case-is-null.md) |
| Literals that differ in type; `COUNT` of a NULL substring; a quote that is not closed; `""` in a table of one `INT`; a map with `BYTES` keys; a `CASE` of 1,000 branches; a forgotten or needless `schema-include` | Each gave the right rows, or stopped with its cause |
| `UNNEST` of a NULL row; `TIMESTAMPDIFF`; a key with an emoji | They differ from Flink, lose nothing, and are in the manual |
| An empty line in a CSV table of one `STRING` | It is skipped. A file's stray empty line can't be told from a row, and the manual now says so. |
| `MAP<INT, STRING>` in Parquet | Still refused by name |
| A deletion in a temporal join's table | Real, and open. See below. |
| Parquet with empty pages; the range of a counted Debezium date; `keep`'s two refusals; the leads about `repair` and scaling | Not tried here |

## A deletion that has no time of its own

If a versioned table's watermark is on one of its own columns, a deletion has the time of the row that it deletes, and so erases that version. Rows that the watermark has not yet passed then find no match.
With the watermark on `source.timestamp`, the same changes gave the right rows.

Keeping the version until the next one would mend an update that is written as a deletion and an insertion. But it would match rows during a real absence, and the operator can't tell the two apart.
A fix needs each change's own time beside the row's, which changes the join's stored rows. That was not attempted, and [two simpler rules failed](bugs/deletion-erases-its-version.md).

## Files as people save them

One CSV sample was read in 63 forms, and one of JSON in 50, each with and without `ignore-parse-errors`. These still differ from the clean file in silence.

| Form | Result |
|---|---|
| CSV with a space after each separator | Text keeps the space, which in CSV is part of its cell. |
| A CSV row of separators alone | It is a row of NULLs, empty text and `FALSE`. A table writes a row of NULLs so, and must read it back. |
| With the option: a header, a title that is padded with separators, or a title or `sep=,` with a cell in a column of text | It is a row. |

Other titles, full-width digits, and JSON with `NaN` or a last comma were [mended](bugs/title-line-becomes-a-row.md).
