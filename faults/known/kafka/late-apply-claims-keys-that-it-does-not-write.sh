#!/usr/bin/env bash
# A repair is applied to one of two topics. The pipeline goes on until the repair's epoch has been collected, and the repair is then applied to both.
# That should write the second topic's last values, or be refused. With CONTROL=1, it comes before the pipeline goes on.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"

start_kafka "$(free_port)"; up 1 --memory 128m; build_latest bug true; build_latest fix 'it.v() > 0'
topic create a && topic create b || broken "no topics"
send 1 10 1 -1
run submit bug.jar --name p --set 'to=a b' --in "in=$D/in?follow=true" --out "a=kafka://$KAFKA/a" --out "b=kafka://$KAFKA/b" --epoch 1s --parallelism 1
within 60 ends_with b -1 || broken "no output"
run stop p; run repair p --code fix.jar --from-epoch 1 -o mended; epoch=$(next_epoch)
run upgrade p --repair mended --apply --keys b=append

collected() { send 2 20; "$R" state scan p --epoch "$epoch" >said 2>&1; [ $? = 3 ]; }
if triggered; then
  ! collected || broken "the repair's epoch can't be read: $(<said)"
  run upgrade p --capture none # So no later capture keeps that epoch.
  run resume p; within 120 collected || broken "the repair's epoch was not collected"
fi
ask upgrade p --repair mended --apply --keys b=replace; [ "$code" = 0 ] || right "it is refused"
triggered || run resume p
within 10 ends_with b 10 && right "b has the right value"
wrong "it exits with 0 and says \"$(grep '^b ' said)\", but the key's values in b are $(values b)"
