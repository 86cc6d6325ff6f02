#!/usr/bin/env bash
# A parcel's second scan, which comes in a later epoch than its first, gives a leg. A second operator adds up each depot's legs.
# The fix changes only what that second operator prints. `try` over the last epoch must say "diverged", as 0.7.0 does.
# With CONTROL=1 one parcel has both scans in one epoch.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Legs.java <<'J'
package com.example;
import dev.reprise.api.*;
public class Legs implements PipelineDefinition {
  public record Scan(String parcel, String depot, long minute) {}
  public record Leg(String depot, long minutes) {}
  public void define(Pipeline p) {
    p.read("in", Scan.class).untimed()
        .keyBy(Scan::parcel).process("track", Long.class, Leg.class, (scan, last, out) -> {
          if (last.get() != null) out.emit(new Leg(scan.depot(), scan.minute() - last.get()));
          last.set(scan.minute());
        })
        .keyBy(Leg::depot).process("total", Long.class, Leg.class, (leg, sum, out) -> {
          sum.set((sum.get() == null ? 0 : sum.get()) + leg.minutes());
          out.emit(new Leg(leg.depot(), -sum.get()));
        })
        .writeTo("out");
  }
}
J
build bug Legs; build fix Legs 's/-sum.get()/sum.get()/'
scan() { echo "{\"parcel\":\"$1\",\"depot\":\"D\",\"minute\":$2}"; }
has_read() { [ "$("$R" status p --json | jq .sourceRecords)" = "$1" ]; }
mkdir in; scan a 0 >in/a.jsonl; up 1 --memory 128m
"$R" submit bug.jar --name p --in 'in=in?follow=true' --out out=out --parallelism 1 --epoch 1s >/dev/null || broken "submit"
within 60 has_read 1 || broken "nothing is read"; sleep 2
{ scan a 10; [ -z "${CONTROL:-}" ] || { scan b 0; scan b 0; }; } >more; cat more >>in/a.jsonl
within 60 has_lines 1 || broken "no line"; sleep 1
scan a 25 >>in/a.jsonl
listed() { id=$("$R" find p --match -25 --json 2>/dev/null | jq -r 'select(.status == "listed") | .id'); [ -n "$id" ]; }
within 60 listed && "$R" stop p >/dev/null || broken "no last line"
"$R" try p --code fix.jar --from-epoch "$(sed -E 's/.*\.e([0-9]+)\..*/\1/' <<<"$id")" >try.log 2>&1
case $? in 1) right "$(head -n 1 try.log)" ;; 3) wrong "$(<try.log)" ;; *) broken "$(<try.log)" ;; esac
