#!/usr/bin/env bash
# A script groups by a ROW column. Asked for that key as the input has it, `state get`, `find --key` and `trace --key` exit with 1, a firm "no",
# though it has state and events. So they do for the NULL key of a STRING column. With CONTROL=1 the key is a plain string.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
mkdir in; up 1 --memory 128m
echo '{"lane":{"src":"york","dst":"hull"},"depot":null,"city":"york"}' >in/a.json
{
  echo "CREATE TABLE e (lane ROW<src STRING, dst STRING>, depot STRING, city STRING) WITH ('connector'='filesystem', 'path'='in', 'format'='json', 'source.monitor-interval'='1s');"
  for c in lane depot city; do
    echo "CREATE TABLE by_$c (n BIGINT) WITH ('connector'='filesystem', 'path'='out', 'format'='debezium-json'); INSERT INTO by_$c SELECT COUNT(*) FROM e GROUP BY $c;"
  done
} >p.sql
"$R" submit p.sql --name p --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
within 60 has_lines 3 && "$R" stop p >/dev/null || broken "no output"
noes=()
ask() { "$R" "$@" >/dev/null 2>&1; [ $? != 1 ] || noes+=("[$*]"); }
about() { ask state get p "$2" --operator "by_$1-group"; ask find p --key "$2" --operator "by_$1-group"; ask trace p --key "$2" --operator "by_$1-group"; }
if [ -n "${CONTROL:-}" ]; then about city york; else about lane '{"src":"york","dst":"hull"}'; about lane '{"lane":{"src":"york","dst":"hull"}}'; about depot null; fi
[ ${#noes[@]} = 0 ] && right "no firm no"
wrong "exit 1 for keys that exist: ${noes[*]}"
