#!/usr/bin/env bash
# A followed file was read and deleted, and 500 others have come and gone. It is copied back, and is listed half way through the copy.
# Right: nothing is output twice. With CONTROL=1 the copy is whole at once, and with CONTROL=2 only 100 others have come and gone.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
follow_folder; seq 100001 102000 >saved; cp saved in/first.jsonl
within 60 has_lines 2000 || broken "no output"; rm in/first.jsonl; sleep 3
churn 1 $([ "${CONTROL:-}" = 2 ] && echo 100 || echo 520)
if [ "${CONTROL:-}" = 1 ]; then cp saved in/.x; mv in/.x in/first.jsonl; else { head -c 8192 saved; sleep 3; tail -c +8193 saved; } >in/first.jsonl; fi
sleep 6; twice=$(cat out/* | sort | uniq -d | wc -l)
((twice == 0)) && right "nothing was output twice: $("$R" status p | grep first.jsonl)"
wrong "$twice records were output twice; problem: '$(problem)'"
