#!/usr/bin/env bash
# A script copies a row with a TIMESTAMP(3) to Avro files. `find --field` for that time, spelt as the input and SQL spell it, exits with 1.
# With CONTROL=1 the files are Parquet.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
mkdir in; up 1 --memory 128m
echo '{"id":1,"ts":"2026-01-04 10:17:00.120"}' >in/a.json
cat >p.sql <<SQL
CREATE TABLE e (id INT, ts TIMESTAMP(3)) WITH ('connector'='filesystem', 'path'='in', 'format'='json');
CREATE TABLE o (id INT, ts TIMESTAMP(3)) WITH ('connector'='filesystem', 'path'='out', 'format'='$([ -z "${CONTROL:-}" ] && echo avro || echo parquet)');
INSERT INTO o SELECT * FROM e;
SQL
"$R" submit p.sql --name p --parallelism 1 --wait >/dev/null && row=$("$R" find p --field id=1 2>/dev/null) || broken "no row"
"$R" find p --field 'ts=2026-01-04 10:17:00.120' >/dev/null 2>&1
[ $? != 1 ] && right "no firm no"
wrong "find exits with 1, though it published $row"
