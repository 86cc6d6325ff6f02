#!/usr/bin/env bash
# Marks: namespaces
# `drain` should refuse the last working node (P276), and a pipeline should go on through a drain (P275).
# Here the only other node has a full disk, and `reprise nodes` already shows it as sick. The drain succeeds, and the pipeline stops for good.
# With CONTROL=1 the other node's disk has room. The disk is a tmpfs in a mount namespace of the script's own.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --mount "$0" "$@"
. "$(dirname "$0")/../lib.sh"; . "$HERE/common.sh"
mkdir b && mount -t tmpfs -o size=32m tmpfs b || broken "no tmpfs"
trap 'umount -l "$D/b"; clean_up' EXIT
export REPRISE_STORE=$D/store
counter; feed
node a; GOOD=$ADDRESS; within 60 nodes_are 1 || broken "no cluster"
node b; within 60 nodes_are 2 || broken "no second node"
[ -n "${CONTROL:-}" ] || cat /dev/zero >b/filler 2>/dev/null
"$R" submit count.jar --name p --in 'in=in?follow=true' --out out=out --parallelism 2 --epoch 1s >/dev/null || broken "no submit"
sick() { "$R" nodes | grep -q "can't write"; }
[ -n "${CONTROL:-}" ] || within 60 sick || broken "the node with the full disk is not sick"
within 90 has_lines "$(($(lines in) + 400))" || broken "no output"
"$R" nodes; "$R" drain "$GOOD"; CODE=$?
sleep 3
within 60 has_lines "$(lines in)" && right "drain exited with $CODE, and the pipeline goes on"
"$R" status p | grep -E '^p|problem|tasks|output'; "$R" nodes
wrong "drain exited with $CODE, and a minute later $(lines) of $(lines in) lines are published, though $GOOD is up and well"
