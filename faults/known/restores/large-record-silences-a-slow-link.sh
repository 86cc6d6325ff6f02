#!/usr/bin/env bash
# Two nodes are joined by a network of 2 MB a second. A record of 15 MB, which is within the limit, goes from one to the other.
# Heartbeats wait behind it, so a sound node is taken for a silent one and the attempt is rolled back.
# Right: the job finishes with no restart. With CONTROL=1, the same bytes are in records of 100 KB.
# Marks: namespaces race
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --user --map-root-user --net "$0" "$@"
ip link set lo up mtu 1500 || exit 2
export REPRISE_JAVA_OPTS=-Xmx1g
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/../admin/common.sh"
build large Tally 's/Item(long id, String key)/Item(long id, String key, String body)/; s/+ 1), tag)/+ 1), "" + item.body().hashCode())/'
[ -n "${CONTROL:-}" ] && count=600 || count=4
python3 - $count <<'PY'
import base64, os, sys
count = int(sys.argv[1])
with open("in/a.jsonl", "w") as file:
    for id in range(count): file.write('{"id":%d,"key":"k%d","body":"%s"}\n' % (id, id, base64.b64encode(os.urandom(45_000_000 // count)).decode()))
PY
up 2 --memory 256m
tc qdisc add dev lo root tbf rate 16mbit burst 64kb latency 50ms || broken "no slow network"
"$R" submit large.jar --name p --epoch 1s --parallelism 4 --in items=in --out counts=out >/dev/null || broken "no submit"
within "${WAIT:-90}" has_lines $count
"$R" status p >said 2>&1
[ -z "${VERBOSE:-}" ] || { cat said; grep -ah WARN c/node-*/log | cut -c1-200 | head -20; }
has_lines $count && [ "$(field p attempt)" = 1 ] && right "all $count lines came from the first attempt"
wrong "expected $count lines and no restart; got $(cat out/* 2>/dev/null | wc -l) by attempt $(field p attempt): $(grep restart said | tail -n 1)"
