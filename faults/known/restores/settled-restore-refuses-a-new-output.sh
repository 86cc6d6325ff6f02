#!/usr/bin/env bash
# After a backup, a followed file's name is used again. The backup is restored, the operator puts the records back and acknowledges lost=.forgotten-N, the pipeline runs on, and the option is dropped.
# Although that restore is settled, a later `upgrade --out` is refused, and says that records would be lost. The pipeline has published no line, so LostHistory.isSettled never holds.
# Right: the upgrade is accepted. With CONTROL=1, no name is used again.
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
has_read() { within 60 says " $1 input record" || broken "$1 records were not read: $("$R" status p)"; }
down() { sleep 2; "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
restore() { rm -rf c/store; cp -a backup c/store; }

put first 1; up 1 --memory 64m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
has_read 1; down; cp -a c/store backup; up 1 --memory 64m
put daily 2; has_read 2; [ -n "${CONTROL:-}" ] || rm in/daily.jsonl; sleep 3; put "daily${CONTROL:-}" 33; has_read 3; down
restore; up 1 --memory 64m
if [ -z "${CONTROL:-}" ]; then
  within 40 says forgotten || broken "the restored pipeline did not stop"
  option=$("$R" status p --json | jq -r .problem | grep -oP 'lost=\S+'); put back 2
  "$R" upgrade p --in "in=in?follow=true&$option" >said 2>&1 || broken "$(<said)"
fi
has_read 3; sleep 2
"$R" upgrade p --in "in=in?follow=true" >said 2>&1 || broken "$(<said)"
put more ${LAST:-5}; has_read 4; sleep 3
"$R" upgrade p --out out=out2 >said 2>&1 && right "the upgrade was accepted"
grep -q restored said || broken "$(<said)"
wrong "$(<said)"
