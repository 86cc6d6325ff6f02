#!/usr/bin/env bash
# A fix begins to read a partition's column, which production did not record. HOW=parquet: it begins to read, as text, a column that Parquet has as bytes.
# Right: `replay` and `keep` can't verify it, as `try` can't, or they give what a real run gives. With CONTROL=1 production's table already declares the column.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; up 1 --memory 128m; mkdir -p in project
if [ "${HOW:-}" = parquet ]; then
  echo "CREATE TABLE t (id INT, depot BYTES) $(folder in parquet); INSERT INTO t VALUES (1, X'4C4453');" >w.sql; run submit w.sql --name w --parallelism 1 --wait
  was="(id INT) $(folder in parquet)"; is="(id INT, depot STRING) $(folder in parquet)"
else
  echo '{"id":1}' | put in/depot=LDS/a.json; was="(id INT) $(folder in json)"; is="(id INT, depot STRING) PARTITIONED BY (depot) $(folder in json)"
fi
script() { echo "CREATE TABLE t $1; CREATE TABLE o (id INT, depot STRING) $(folder out json); INSERT INTO o SELECT id, $2 FROM t;"; }
triggered || was=$is; script "$was" "'none'" >p.sql; script "$is" depot >project/fix.sql
run submit p.sql --name p --parallelism 1 --wait; run submit project/fix.sql --name real --out o=real --parallelism 1 --wait; grep -q LDS real/* || broken "the fix gives $(cat real/*)"
run fetch p --chain "$("$R" find p --match none --json | jq -r .id)" -o b.bundle
ask try p --code project/fix.sql; ask replay b.bundle --code project/fix.sql --print
ask keep b.bundle --code project/fix.sql --project project --name t; [ $code = 0 ] || right "keep refuses"
approved=$(cat project/src/test/resources/incidents/t.approved.jsonl)
[[ $approved == *LDS* ]] && right "the test approves what a real run gives"
wrong "the test approves $approved, and a real run gives $(cat real/*)"
