#!/usr/bin/env bash
# `drain` says that a node "has no work, and can be stopped". That node is the controller and a leader, and is killed as soon as `drain` returns.
# The store answers after 100 ms. Right: the pipeline does not restart, since a drain costs no restart. CONTROL=1 waits five seconds before the kill.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
far_store 0.1
up 3 --store "$far"; submit p 3
runs() { [ "$(field p .state)" = RUNNING ]; }
for round in 1 2 3; do
  boss=$(controller); pid=$(process "$boss")
  if [ "$(field p .leader)" != "$boss" ]; then
    others=$(other_than "$boss")
    for node in $others; do must drain "$node"; done
    for node in $others; do must drain "$node" --undo; done
  fi
  within 30 runs; sleep 3
  read -r attempt leader < <(field p '"\(.attempt) \(.leader)"'); [ "$leader" = "$boss" ] || broken "the controller does not lead"
  must drain "$boss"
  [ -z "${CONTROL:-}" ] || sleep 5
  kill "-${SIGNAL:-KILL}" "$pid"; sleep 5
  within 30 runs || broken "the pipeline does not run"
  if [ "$(field p .attempt)" != "$attempt" ]; then
    story 6; "$R" status p | grep restart
    wrong "after '$(<said)', attempt $attempt became attempt $(field p .attempt)"
  fi
  ((SECONDS < 110)) || break
  up 3 --store "$far"
done
right "$round drained controllers were killed, and nothing restarted"
