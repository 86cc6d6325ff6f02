#!/usr/bin/env bash
# A plain class keeps each day's three highest bids in a TreeSet inside a map. Between two events that set silently becomes one in order of
# insertion, so its first element is the oldest bid and not the lowest. Right: the top three are right, or an error names the set.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"

cat >Bids.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Bids implements PipelineDefinition {
  public record Bid(String lot, long cents) {}
  public record Best(List<Long> cents) {}
  public static final class Top { Map<String, Set<Long>> best = new HashMap<>(); }
  public void define(Pipeline p) {
    p.read("in", Bid.class).untimed().keyBy(Bid::lot)
        .process("top", Top.class, Best.class, (bid, state, out) -> {
          Top top = state.orElse(new Top());
          Set<Long> today = top.best.computeIfAbsent("today", day -> new TreeSet<>());
          today.add(bid.cents());
          if (today.size() > 3) today.remove(today.iterator().next());
          state.set(top);
          out.emit(new Best(today.stream().sorted().toList()));
        })
        .writeTo("out");
  }
}
JAVA
build app Bids
mkdir in; for cents in 900 800 700 10 20 30; do echo "{\"lot\":\"a\",\"cents\":$cents}"; done >in/a.jsonl
up 1
expected='{"cents":[700,800,900]}'
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out >said 2>&1 || {
  grep -qiE 'TreeSet|Top\.best' said && right "expected $expected or a refusal; got a refusal"
  cat said; broken "submit failed"
}
failed() { "$R" status p 2>&1 | grep -qE 'failed.*(TreeSet|Top\.best)'; }
settled() { has_lines 6 || failed; }
within 60 settled || broken "no output and no failure"
has_lines 6 || right "expected $expected or an error; got an error that names the set"
got=$(cat out/*.jsonl | tail -1)
[ "$got" = "$expected" ] && right "expected and got $expected"
wrong "expected $expected; got $got"
