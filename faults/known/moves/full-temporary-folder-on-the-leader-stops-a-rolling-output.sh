#!/usr/bin/env bash
# Marks: namespaces
# Work should leave a node whose disk fails (P133), and a node's disk is only a cache (P63).
# Here the temporary folder of one node of two fills, and its --dir does not. That node leads a pipeline with a rolling folder, which must go on getting files.
# With CONTROL=1 the other node's temporary folder fills instead. Each is a tmpfs in a mount namespace of the script's own.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --mount "$0" "$@"
. "$(dirname "$0")/../lib.sh"; . "$HERE/common.sh"
for it in a b; do mkdir "tmp-$it" && mount -t tmpfs -o size=32m tmpfs "tmp-$it" || broken "no tmpfs"; done
trap 'umount -l "$D"/tmp-?; clean_up' EXIT
export REPRISE_STORE=$D/store
counter; feed
REPRISE_JAVA_OPTS+=" -Djava.io.tmpdir=$D/tmp-a" node a; A=$ADDRESS
REPRISE_JAVA_OPTS+=" -Djava.io.tmpdir=$D/tmp-b" node b
within 90 nodes_are 2 || broken "no cluster"
"$R" submit count.jar --name p --in 'in=in?follow=true' --out 'out=out?roll=2s' --parallelism 2 --epoch 1s >/dev/null || broken "no submit"
within 90 has_lines "$(($(lines in) + 400))" || broken "no output"
FULL=(b a); is .leader "$A" && FULL=(a b)
cat /dev/zero >"tmp-${FULL[${CONTROL:-0}]}/filler" 2>/dev/null
sleep 8
within 90 has_lines "$(lines in)" && right "the output goes on"
"$R" status p | grep -E '^p|problem|tasks|output'; "$R" nodes
wrong "98 s later, $(lines) of $(lines in) lines are published, and the node with the full folder still leads"
