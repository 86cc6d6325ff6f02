#!/usr/bin/env bash
# Marks: namespaces
# One of two output folders is away, so its staged output piles up until the store, a small directory, is full. The folder then comes back.
# Right: the output gets its epochs, their staged parts are freed, and the pipeline carries on (P308, P121, P129).
# CONTROL=1 brings the folder back while the store still has room. CAPTURE=all shows the bug too, but less often. Needs user namespaces.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm "$0" "$@"
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
mkdir disk; mount -t tmpfs -o size=2m tmpfs disk || broken "no tmpfs"; trap 'umount -l "$D/disk"; clean_up' EXIT
export REPRISE_STORE=$D/disk/store
build_two; up 1 --store "$REPRISE_STORE"; feed 200
"$R" submit two.jar --name p --parallelism 1 --freshness 100ms --capture "${CAPTURE:-none}" \
  --in 'rows=in?follow=true' --out a=a --out b=b >/dev/null || broken submit
within 60 has_lines 1 b || broken "no output"
mv b b.away
free_kb() { df -k --output=avail disk | tail -n 1; }
low() { (($(free_kb) < 600)); }
within 120 low || broken "the store does not fill"
if [ -z "${CONTROL:-}" ]; then
  # Input goes on until the other output has had nothing for 5 s, so the backlog is small.
  for ((quiet = 0, had = 0, until = SECONDS + 120; quiet < 5 && SECONDS < until; quiet++)); do
    sleep 1; has=$(ls a | wc -l); ((has == had)) || quiet=0 had=$has
  done
  touch enough
  # The pipeline's own restarts can use up the last few kilobytes. To save that time, another file takes them, but never the padding's room.
  for ((full = 0, until = SECONDS + 45; full < 16 && SECONDS < until; full++)); do
    sleep 0.5; free=$(free_kb); ((free == 0)) || full=0
    [ -e disk/store/pipelines/p/manifest/reserve ] && head -c "$((free < 200 ? free : 200))K" /dev/zero >>disk/other 2>/dev/null
  done
fi
touch enough; wait "$FEEDER"
mv b.away b
within 60 has_lines "$(cat a/* | wc -l)" b || wrong "the folder is back, but does not get the committed epochs"
echo '{"id":0,"text":"last"}' >>in/a.jsonl; rows=$(wc -l <in/a.jsonl)
within 25 has_lines "$rows" b && within 10 has_lines "$rows" a && right "both outputs have all $rows rows"
staged=$(find disk/store -name 'OUTPUT-*' -printf '%k\n' | awk '{n += $1} END {print n + 0}')
wrong "25 s after every committed epoch was published, the outputs have $(cat b/* | wc -l) of $rows rows, and the store still holds $staged KiB of staged output and $(cat disk/store/pipelines/p/manifest/reserve 2>/dev/null | wc -c) bytes of padding: $("$R" status p --json | jq -c '{state, attempt, epoch, published, problem}')"
