#!/usr/bin/env bash
# A last process keeps a total and has a side effect. The window beside it does no I/O, and the upgrade changes no key or aggregate.
# Right: it is accepted; a total "is not refused for being untried" (upgrades.md). CONTROL=1 leaves the side effect out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Weights.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.nio.file.*;
import java.time.Duration;
public final class Weights implements PipelineDefinition {
  public record Scan(String parcel, long ts, long grams) {}
  public record Total(String parcel, long total, String note) {}
  static final StateField<TotalState<Scan, Long>> TOTAL = StateField.total("total", Aggregate.sum(Scan::grams));
  static void audit(String file, String line) {
    try {
      if (!file.equals("none")) Files.writeString(Path.of(file), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
  }
  public void define(Pipeline p) {
    String file = p.parameter("audit");
    var scans = p.read("scans", Scan.class).eventTime(Scan::ts, Duration.ZERO);
    scans.keyBy(Scan::parcel).keeping(TOTAL).process("weigh", Long.class, Total.class, (scan, state, out) -> {
      out.emit(new Total(scan.parcel(), state.get(TOTAL).add(scan), "v1"));
      audit(file, scan.parcel());
    }).writeTo("totals");
    scans.keyBy(Scan::parcel).window(Windows.tumbling(Duration.ofHours(1)))
        .aggregate("hourly", Total.class, Aggregate.<Scan>count(), (k, w, t) -> new Total(k, t, "")).writeTo("hours");
  }
}
J
build v1 Weights; build v2 Weights 's/"v1"/"v2"/'
scan() { echo "{\"parcel\":\"a\",\"ts\":$((1767225600000 + $1)),\"grams\":$2}" >>in/a.jsonl; }
mkdir in; scan 1 500; scan 2 700
up 1
AUDIT=$D/audit.log; [ -z "${CONTROL:-}" ] || AUDIT=none
"$R" submit v1.jar --name p --set "audit=$AUDIT" --epoch 1s --parallelism 1 --in "scans=$D/in?follow=true" --out "totals=$D/out" --out "hours=$D/hours" >said 2>&1 || broken "no pipeline: $(<said)"
listed() { "$R" captures p --json | jq -se 'any(.status == "listed" and .events > 0)' >/dev/null; }
within 40 listed && within 20 has_lines 2 || broken "no capture: $("$R" status p)"
"$R" upgrade p v2.jar >said 2>&1 && right "the upgrade is accepted"
grep -q keep-state said || broken "$(<said)"
wrong "$(<said)"
