#!/usr/bin/env bash
# A user's own source fills a table, and says WAITING when it has nothing, as bench's Generated does. It works in 0.7.0.
# The table's readers should get their records, or the status should say what they wait for. The control says CAUGHT_UP.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"
cat >Own.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.api.connect.*;
import java.util.List;
public final class Own implements PipelineDefinition, Connector {
  public void define(Pipeline p) {
    Broadcast<Long, Long> rules = p.read("rules", Long.class).untimed().keyBy(Long.class, it -> it).broadcast("blocked");
    p.read("in", Long.class).untimed().keyBy(Long.class, card -> card).reading(rules)
        .process("screen", Long.class, String.class, (card, _, out) -> out.emit("" + rules.get(card))).writeTo("out", Format.text());
  }
  public String scheme() { return "own"; }
  public Source source(Address address) {
    return new Source() {
      public boolean bounded() { return false; }
      public List<Partition> plan() { return List.of(new Partition("a", Cursor.START, 0)); }
      public List<String> discover() { return List.of("a"); }
      public Reader open(Partition partition, Cursor from) {
        return new Reader() {
          long next = from.offset();
          public Cursor cursor() { return new Cursor(next, ""); }
          public Status read(int limit, Receiver into) {
            if (next == 10) return Status.valueOf(address.place());
            into.message(next, Message.of(("" + next++).getBytes()));
            return Status.MORE;
          }
        };
      }
    };
  }
}
J
mkdir -p own/META-INF/services; echo com.example.Own >own/META-INF/services/dev.reprise.api.connect.Connector; build own Own; up 1
seq 5 | put in/a.jsonl
start own.jar --in "rules=own://$(pick WAITING CAUGHT_UP)" --in 'in=in?follow=true' --out out=out
within 75 has_lines 5 && right "$(output)"
"$R" status p | tee status; grep -iE 'awaited|waits for' status && right "the status says so"
wrong "no record was read in 75 s, and the status does not say why"
