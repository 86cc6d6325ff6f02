#!/usr/bin/env bash
# A pipeline should get round a node that can't reach the store while the other nodes can (P128, P133), also if the store is on several servers (P125).
# Here one node of three loses its way to one server of three, and the pipeline publishes nothing for as long as that lasts.
# With CONTROL=1 that node loses its way to all three servers, which is the worse fault, and the pipeline goes on without it.
. "$(dirname "$0")/../lib.sh"; . "$HERE/common.sh"
counter; servers 3; feed
export REPRISE_STORE=$(spread "$FIRST" $((FIRST + 2)))
node a; node b
within 90 nodes_are 2 || broken "no cluster"
"$R" submit count.jar --name p --in 'in=in?follow=true' --out out=out --parallelism 3 --epoch 1s >/dev/null || broken "no submit"

# The third node reaches the same servers by three proxies.
VIA=$(ports 3); PROXIES=()
for i in 0 1 2; do proxy $((VIA + i)) $((FIRST + i)); PROXIES+=($PROXY); done
sleep 1; node c --store "$(spread "$VIA" $((VIA + 2)))"
within 90 is '.nodes | length' 3 && within 60 has_lines "$(($(lines in) + 400))" || broken "the third node got no work"

# Any server will do but the one that has cluster/, to which the checkups go.
for i in 0 1 2; do [ -d "minio$i/bucket/store/cluster" ] || CUT=${PROXIES[i]}; done
[ -z "${CONTROL:-}" ] || CUT=${PROXIES[*]}
{ kill -9 $CUT; wait $CUT; } 2>/dev/null
sleep 10; WANTED=$(lines in); BEGAN=$((SECONDS - 10))
within "${PATIENCE:-90}" has_lines "$WANTED" && right "the pipeline went on within $((SECONDS - BEGAN)) s, on $(field '.nodes | length') nodes"
"$R" status p | grep -E 'problem|tasks|output'; "$R" nodes
wrong "$((SECONDS - BEGAN)) s after $ADDRESS lost one server, $(lines) of $(lines in) lines are published, and it still has its tasks"
