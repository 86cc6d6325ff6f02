#!/usr/bin/env bash
# A lookup's client sets the default zone. A helper's constant is made before that in the first attempt, and after it once the node has restarted.
# Right: `audit` finds every capture identical, as a replay of each alone does. RESTART=no leaves the restart out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > App.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.*; import java.util.*;
public final class App implements PipelineDefinition {
  static final class Db { static { TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); } static String name(String k) { return k; } }
  static final class Days { static final ZoneId ZONE = ZoneId.systemDefault(); }
  public void define(Pipeline p) {
    var names = p.lookup("names", String.class, String.class).calling(k -> Db.name(k));
    p.read("in", Long.class).untimed().keyBy(x -> "k").process("day", Long.class, String.class, (x, s, out) -> out.emit((x > 1 ? names.get("a" + x) : "") + " " + Days.ZONE)).writeTo("out");
  }
}
J
build app App; export TZ=UTC; up 1 --memory 64m; mkdir in; add() { echo $1 >> in/a.jsonl; within 40 has_lines $1 || broken "no line $1"; }; : > in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
add 1; add 2; sleep 2
[ "${RESTART:-}" = no ] || { kill -9 "$(<c/node-0/pid)"; sleep 0.5; up 1 --memory 64m; }
add 3; sleep 2; "$R" stop p >/dev/null; cat out/*
"$R" audit p >said 2>&1 && right "$(tail -1 said)"
wrong "$(tail -1 said)"
