#!/usr/bin/env bash
# Code halves IntStream.range(0, 200_000) with its spliterator. Polled says that each call "gives what the JDK's method would".
# Right (as on 0.3.0): it is split. CONTROL=1 has a range of 20,000.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
n=200000; [ -z "${CONTROL:-}" ] || n=20000
app p <<'J'
public record Size(int n) {}
public void define(Pipeline p) {
  p.read("in", Size.class).untimed().map(Size.class, it -> {
    var half = IntStream.range(0, it.n()).spliterator().trySplit();
    return new Size(half == null ? 0 : (int) half.estimateSize());
  }).writeTo("out");
}
J
echo "{\"n\":$n}" >in/a.jsonl; up 1 --memory 64m; run p || broken "$(<said)"
[ "$(jq .n out-p/*)" = $((n / 2)) ] && right "it was halved"
wrong "the JDK gives a half of $((n / 2)); got $(cat out-p/*)"
