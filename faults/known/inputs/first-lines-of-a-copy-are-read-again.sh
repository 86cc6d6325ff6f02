#!/usr/bin/env bash
# A followed file is read and deleted, and so is another of its name. The first is then copied back under its final name, and the copy pauses
# after ten whole lines, which are less than 4 KB. It passes for a new file. Right: its records are output once. With CONTROL=1, it pauses after 1,000.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
follow_folder; seq 100001 102000 >saved; cp saved in/a.jsonl
within 60 has_lines 2000 || broken "no output"; rm in/a.jsonl; sleep 3
echo 7 >in/a.jsonl; within 30 has_lines 2001 || broken "the second file was not read"; rm in/a.jsonl; sleep 3
first=$([ -n "${CONTROL:-}" ] && echo 1000 || echo 10)
{ head -n "$first" saved; within 10 has_lines 2002; tail -n +$((first + 1)) saved; } >in/a.jsonl
within 10 has_lines 4001
(($(count 100001) == 1)) && right "its records were output once"
wrong "expected its first record once; got it $(count 100001) times"
