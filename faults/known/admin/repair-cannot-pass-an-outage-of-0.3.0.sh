#!/usr/bin/env bash
# Under 0.3.0, a format's lookup was away for 5 s, and ten records became dead letters. After the upgrade, an unrelated bug is to be repaired over that history.
# Right (P96): `repair` writes its corrections, with --answers if need be. But the recorded failure is now thrown, and nothing gets past it. With CONTROL=1 there is no outage.
# Marks: release-0.3.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
down() { "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
NEW=$R; R=${REPRISE_030:?}; "$R" --version >/dev/null; LIB=$(dirname "$R")/.build/reprise.jar
cat >Orders.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.nio.file.*;
public final class Orders implements PipelineDefinition {
  public record Order(long id, String schema) {}
  public void define(Pipeline p) {
    String service = p.parameter("service");
    Lookup<String, String> schemas = p.lookup("schemas", String.class, String.class).retries(1).calling(id -> Files.readString(Path.of(service, id)).strip());
    var format = new Format.Custom<Order>() {
      public Order decode(byte[] bytes) {
        String[] cells = new String(bytes).split(" ");
        return new Order(Long.parseLong(cells[1]), schemas.get(cells[0]));
      }
      public byte[] encode(Order order) { throw new UnsupportedOperationException(); }
      public boolean isLines() { return true; }
    };
    p.read("in", Order.class, format).deadLettersTo("bad").untimed().keyBy(Order::schema)
        .process("count", Long.class, Long.class, (order, state, out) -> out.emit(state.set(state.orElse(0L) + 2))).writeTo("out");
  }
}
J
mkdir in service; echo order-v1 >service/v1; build app Orders; build fixed Orders 's/+ 2/+ 1/'; order() { seq "$1" "$2" | sed 's/^/v1 /' >>in/a.txt; }
up 1 --memory 128m; order 1 10; from=$(date -u +%FT%TZ)
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --set "service=$D/service" --in 'in=in?follow=true' --out out=out --out bad=bad >said 2>&1 || broken "$(<said)"
within 40 has_lines 10 || broken "no output"
[ -n "${CONTROL:-}" ] || { mv service down; order 11 20; within 30 has_lines 10 bad || broken "no dead letters"; mv down service; }
order 21 30; within 30 has_lines 20 || broken "it does not go on"; sleep 2
down; R=$NEW; up 1 --memory 128m; order 31 40; within 40 has_lines 30 || broken "it does not carry on"; sleep 3
repair() { "$R" repair p --code fixed.jar --from "$from" --stop "$@" >said 2>&1; ! grep -q 'It throws' said && [ -n "$(ls "${@: -1}")" ]; }
repair -o plain && right "it was repaired"
echo '{"lookup":"schemas","question":"v1","answer":"order-v1"}' >answers.jsonl
repair --answers answers.jsonl -o answered && right "it was repaired, with --answers"
grep -q "It throws" said || broken "$(<said)"
wrong "even with --answers: $(grep -A1 'It throws' said; tail -2 said)"
