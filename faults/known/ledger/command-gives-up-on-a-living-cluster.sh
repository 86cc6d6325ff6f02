#!/usr/bin/env bash
# The store is away from three nodes for 16 s, and after 11 of those the controller is killed. `stop` is run then, and the two other nodes live.
# Right: it repeats its request through the failover, as it should for up to 60 s. CONTROL=1 lets the store go away only as the controller is killed.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
far_store 0; up 3 --store "$far"; submit p 3
pid=$(process "$(controller)")
kill -STOP $proxy; [ -n "${CONTROL:-}" ] || sleep 11
kill -9 "$pid"
{ sleep 5; kill -CONT $proxy; } & STARTED+=($!)
began=$SECONDS; "$R" stop p >answer 2>&1 && right "stop returned after $((SECONDS - began)) s"
took=$((SECONDS - began)); sleep 5
within 30 are_listed 2 2>/dev/null || broken "the other nodes do not go on"
wrong "stop gave up after $took s, and two nodes were up all along: $(sed 's|s3://[^ ]*|STORE|' answer)"
