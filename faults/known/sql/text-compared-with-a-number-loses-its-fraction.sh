#!/usr/bin/env bash
# A column of text is compared with whole numbers. Flink 2.3 refuses `=`, in a WHERE and in a join, and finds no row for the IN.
# With CONTROL=1 the text is cast to a decimal first.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

mkdir in
printf '%s\n' '{"id":1,"amount":"1.50"}' '{"id":2,"amount":"99.99"}' '{"id":3,"amount":"0.75"}' >in/a.json
[ -n "${CONTROL:-}" ] && amount='CAST(a.amount AS DECIMAL(8, 2))' || amount=a.amount
found=
for query in "WHERE $amount = 0" "WHERE $amount IN (1, 99)" "JOIN t b ON $amount = b.id"; do
  if "$R" sql --final -e "CREATE TABLE t (id INT, amount STRING) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
    SELECT a.amount FROM t a $query" >rows 2>said; then
    [ ! -s rows ] || found+=" $query gives $(paste -sd' ' rows);"
  else
    [ -z "${CONTROL:-}" ] && grep -qE 'line 2|amount' said || broken "$(<said)"
  fi
done
[ -z "$found" ] && right "no amount equals a whole number"
wrong "$found"
