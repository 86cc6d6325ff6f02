#!/usr/bin/env bash
# No store is ever restored. A followed file's name is used again, the leader changes, and the old leader's last epoch expires. The pipeline's output has been quiet since.
# `upgrade --out` is then refused: "the store was restored from a backup ... records would be lost". LostHistory.check takes the old leader's note for a lost history's,
# since its epoch has expired, and isSettled needs an epoch with output that has not. Right: the upgrade is accepted. With CONTROL=1, no epoch expires.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", Long.class).untimed().filter(n -> n == 0).writeTo("out"); }
}
J
build app Copy; mkdir in
put() { echo "$2" >in/.x; mv in/.x "in/$1.jsonl"; }
says() { "$R" status p 2>&1 | grep -q "$1"; }
has_read() { within 40 says " $1 input record" || broken "$1 records were not read: $("$R" status p | head -3)"; }
put first "${FIRST:-0}"; up 2 --memory 64m
"$R" submit app.jar --name p --epoch 500ms --retention "$([ -n "${CONTROL:-}" ] && echo 1h || echo 2s)" --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
has_read 1; put daily 2; has_read 2; sleep 2
leader=$(dirname "$(grep -lF "$("$R" status p --json | jq -r .leader | grep -oP '127[\d.]+:\d+')" c/node-*/address)")
kill -9 "$(<"$leader/pid")"
put other 3; has_read 3; up 2 --memory 64m
rm in/daily.jsonl; sleep 3; put daily 44; has_read 4
put last "${LAST:-5}"; has_read 5; sleep 8
"$R" upgrade p --out out=out2 >said 2>&1 && right "the upgrade was accepted"
grep -q restored said || broken "$(<said)"
wrong "$(<said)"
