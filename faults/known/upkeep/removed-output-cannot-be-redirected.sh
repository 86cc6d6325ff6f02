#!/usr/bin/env bash
# An output's place is gone for good, so the operator upgrades to code without that output. Its waiting epochs still block the other output, and the redirect that
# `status` advises is refused. Right: the redirect works, or the upgrade is refused. CONTROL=1 redirects before the upgrade.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
build both Tally 's/pipeline.read("items", Item.class).untimed()/var items = &; items.writeTo("copy"); items/'
up 1 --memory 128m; items 1 100
"$R" submit both.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out --out copy=copy >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 100 copy || broken "no output"; rm -r copy; touch copy; items 101 200
advised() { "$R" status p | grep -q -- --redirect; }
within 30 advised || broken "the output did not stop"
[ -n "${CONTROL:-}" ] || "$R" upgrade p tally.jar >said 2>&1 || right "refused: $(<said)"
items 201 300; sleep 3; advised || broken "no advice"
"$R" upgrade p --out copy=rescued --redirect copy >said 2>&1 || wrong "the other output is stuck at $(cat out/* | wc -l) of 300 lines, and the redirect exits with 2: $(<said)"
within 30 has_lines 300 && right "all is published"
wrong "it did not go on"
