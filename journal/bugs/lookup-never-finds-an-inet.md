# A lookup's answers depended on its session

Covers `lookup-never-finds-an-inet.sh`, `lookup-rounds-floats.sh`, `lookup-misses-rows-of-a-widened-column.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** A join on an address never matched, floats were rounded, and a large id was not found after its column was widened. Two leads also held: `5.0` found no `int`, and a date found no `timestamptz` outside UTC.

**Cause.** The cast of an `inet` to text adds a mask. Sessions kept the server's settings and the node's zone. A prepared statement kept its parameter's old type, and the error from that counted as no row.

**Fix.** An address has its type's own text. Sessions set their digits and zone. No statement is kept on the server, and a whole number is asked for with no point.

**Test.** `PostgresFinderTest`. They were written with the fixes, and fail on the code before them.

**What failed on the way.** Using every type's own text, or all of the change stream's settings, would have changed the answers for booleans, padded text and intervals in running pipelines.

**Cost.** The server plans each question anew. That was not timed.
