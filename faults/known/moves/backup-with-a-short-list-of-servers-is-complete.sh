#!/usr/bin/env bash
# `reprise backup` should copy each pipeline (P319), or refuse a URL that does not name the store's own servers, as a node does (P125).
# Here it is given only one server of a store's three, or a range that is one short. It must not seal a backup that lacks pipelines, and call it complete.
# With CONTROL=1 it is given the right URL.
. "$(dirname "$0")/../lib.sh"; . "$HERE/common.sh"
counter; servers 3; feed
export REPRISE_STORE=$(spread "$FIRST" $((FIRST + 2)))
node a; within 90 nodes_are 1 || broken "no cluster"
"$R" submit count.jar --name "${NAME:-p}" --in 'in=in?follow=true' --out out=out --parallelism 2 --epoch 1s >/dev/null || broken "no submit"
within 60 has_lines 100 || broken "no output"
URLS=("$REPRISE_STORE")
[ -n "${CONTROL:-}" ] || URLS=("$(spread "$FIRST" $((FIRST + 1)))" "s3://bucket/store?endpoint=http://127.0.0.1:"{$FIRST,$((FIRST + 1)),$((FIRST + 2))})
BAD=()
for url in "${URLS[@]}"; do
  rm -rf backup; echo "backup --store $url"
  if "$R" backup backup --store "$url"; then "$R" captures "${NAME:-p}" --store backup >/dev/null || BAD+=("$url")
  elif [ -n "${CONTROL:-}" ]; then broken "no backup"; fi
done
[ ${#BAD[@]} = 0 ] || wrong "backup exited with 0 and sealed a backup that has no pipeline, for ${BAD[*]}"
right "each backup was refused, or has the pipeline"
