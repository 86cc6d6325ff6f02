# Six small faults in reading, lookups, functions and `find`

**Found by** the independent checks, by models, of SQL's functions, of the field and of incidents, and a model that tested the third landing's SQL, as leads.

**How it showed.** A `TIMESTAMP_LTZ` with an offset was NULL under `ignore-parse-errors`, and then stopped the pipeline. A parameter's `@DataTypeHint` was ignored. A lookup of `money` or `bytea[]` failed its task. `find --field` denied a timestamp that was typed with a space. A deflated file was blamed on its encoding, and one of Parquet in Brotli was to be "put back".

**Cause.** Each reader knew only the spelling that Reprise itself writes.

**Fix.** `TimestampReader` takes offsets, `UserFunctions` reads a hint's digits, `PostgresFinder` converts an array's elements as it does single values, and `SpeltTimes` compares times by value. The two messages name the compression.

**Test.** `TimestampReaderTest`, `PostgresFinderTest`, `SearchTermsTest` and `ForeignFilesTest` failed first. `FolderSourceTest` and the oracle's `hinted-parameter` were not run without their fixes.

**What failed on the way.** Converting arrays of text by their elements would have flattened those of two dimensions, so they are left alone.

**Cost.** A search for a time with an offset has only its seconds to filter lines by, and so parses more of them.
