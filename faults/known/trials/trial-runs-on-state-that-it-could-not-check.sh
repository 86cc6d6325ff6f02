#!/usr/bin/env bash
# Java code is tried that spells its keys in capitals, and has a new step before them. From epoch 1 it changes no line. `upgrade` refuses it.
# Right: from a later epoch, `try --corrections` can't verify it, and writes nothing. With CONTROL=1 there is no new step.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; cp "$HERE/OrdersByCustomer.java" .; mkdir in; up 1 --memory 128m
build v1 OrdersByCustomer; build v2 OrdersByCustomer "s/it.customer()/&.toUpperCase(java.util.Locale.ROOT)/; $(triggered && echo 's|/\* STEP \*/|.operator("clean")|')"
order() { echo "{\"id\":$1,\"customer\":\"ann\"}" >>in/a; }
order 1; run submit v1.jar --name p --in "orders=$D/in?follow=true" --out counts=out --epoch 1s --parallelism 1; within 60 has_lines 1 || broken "no line"
next=$(next_epoch); order 2; within 60 has_lines 2 || broken "no line"; run stop p
ask upgrade p v2.jar; [ $code = 2 ] || broken "the upgrade is allowed"
ask try p --code v2.jar --from-epoch $next --corrections c.jsonl
run cancel p; ask repair p --code v2.jar --from-epoch $next -o m
[ -s c.jsonl ] || right "there are no corrections"
wrong "repair exits with $code, and the right line is 'corrected' to $(jq -r 'select(.action == "add") | .line' c.jsonl)"
