#!/usr/bin/env bash
# A pipeline loads a fixed table of 350 MiB on a heap of 512 MiB, once. It never grows. 0.3.0 collects the whole heap often, since its ballast fills the old generation, but ends the job in 9 s.
# Right (P134's limits; as on 0.3.0): the job ends. CONTROL=1 loads 300 MiB.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
export REPRISE_JAVA_OPTS=-Xmx512m; mib=${MIB:-350}; [ -z "${CONTROL:-}" ] || mib=300
app p <<J
public record In(long id) {}
static final class T { static final byte[][] TABLE = new byte[$mib * 1024][]; static { for (int i = 0; i < TABLE.length; i++) TABLE[i] = new byte[1000]; } }
public void define(Pipeline p) {
  p.read("in", In.class).untimed().map(In.class, it -> {
    List<String> work = new ArrayList<>();
    for (int i = 0; i < 20000; i++) work.add("x" + i);
    return new In(T.TABLE[(int) it.id()].length + work.size());
  }).writeTo("out");
}
J
seq 4000 | sed 's/.*/{"id":&}/' >in/a.jsonl; up 1 --memory 32m; start=$SECONDS
LIMIT=25 run p; code=$?
grep -q 'heap is full' c/node-0/log && wrong "the node stopped it: $("$R" status p | grep -m1 heap)"
[ $code = 0 ] && right "done in $((SECONDS - start)) s"
broken "$(<said)"
