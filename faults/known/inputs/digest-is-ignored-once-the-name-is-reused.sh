#!/usr/bin/env bash
# A followed file was read and deleted, and so was another of its name. The first is put back.
# Right: nothing is output twice. With CONTROL=1 the name is not used in between. With MODE=others, 500 other files come and go too.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
follow_folder; seq 100001 100010 >monday; seq 200001 200010 >tuesday
put() { cp $1 in/.x; mv in/.x in/export.jsonl; }; seen() { cat out/* 2>/dev/null | grep -qx $1; }
put monday; within 60 seen 100010 || broken "no output"; rm in/export.jsonl; sleep 3
[ "${MODE:-}" != others ] || churn 1 520
if [ -z "${CONTROL:-}" ]; then put tuesday; within 30 seen 200010 || broken "the second was not read"; rm in/export.jsonl; sleep 3; fi
put monday; sleep 6
(($(count 100001) == 1)) && right "output once: $("$R" status p | grep export.jsonl)"
wrong "the file that was put back was output $(count 100001) times; problem: '$(problem)'"
