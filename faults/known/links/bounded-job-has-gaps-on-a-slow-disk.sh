#!/usr/bin/env bash
# A bounded job reads 200 MB. Its store is a directory on a disk that takes 0.3 s for each flush.
# It may take longer, but its captures should have no gaps. With CONTROL=1, flushes are not delayed.
# Marks: race
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"

build_tally; build tally Tally 's/String key)/String key, String note)/'
mkdir -p in c/store
head -c 150000000 /dev/urandom | base64 -w 4000 | awk '{ printf "{\"id\":%d,\"key\":\"k%d\",\"note\":\"%s\"}\n", NR, NR % 97, $0 }' >in/a.jsonl
[ -z "${CONTROL:-}" ] && micros=300000 || micros=1
strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e "inject=fsync,fdatasync:delay_exit=$micros" \
  "$R" node --dir "$D/n" --listen "127.0.0.1:$(free_port)" --memory 512m >node.log 2>&1 & STARTED+=($!)
has_joined() { [ "$("$R" level --json 2>/dev/null | jq '.nodes | length')" = 1 ]; }
within 60 has_joined || broken "no node: $(<node.log)"

must submit tally.jar --name p --parallelism 2 --in in=in --out out=out --wait
[ "$(lines)" = "$(wc -l <in/a.jsonl)" ] || broken "the output has $(lines) lines"
must captures p; cut -c1-200 last.log
grep -qw gap last.log && wrong "$(grep -cw gap last.log) epochs are gaps, and $(grep -cw listed last.log) are listed"
right "it has no gaps"
