# Sourced by this folder's cases, after lib.sh.

# start: runs first.jar as p, on the followed file in/a.jsonl.
start() { mkdir in; touch in/a.jsonl; up 1 --memory 64m
  "$R" submit first.jar --name p --epoch 500ms --parallelism 1 --in 'in=in?follow=true' --out out=out "$@" >/dev/null || broken "submit"; }
has_read() { [ "$("$R" status p --json | jq .sourceRecords)" = "$(wc -l <in/a.jsonl)" ]; }

# feed LINE...: returns once the lines are committed, so that later ones are in another epoch.
feed() { printf '%s\n' "$@" >>in/a.jsonl; within 40 has_read || broken "the input is not read"; }

# feed_unrecorded LINE...: starts p, whose state then has these lines and whose captures don't, as once they have expired.
# With CONTROL=1 they are recorded.
feed_unrecorded() {
  start --capture "$([ -n "${CONTROL:-}" ] && echo all || echo none)"; feed "$@"
  "$R" upgrade p --capture all >/dev/null 2>&1 || broken "recording does not start"
}

# upgrade: ends the case as right if second.jar is refused for its state.
upgrade() {
  "$R" upgrade p second.jar >upgrade.log 2>&1 && return
  grep -q -e --keep-state upgrade.log && right "refused: $(head -c 300 upgrade.log)"
  broken "$(cat upgrade.log)"
}
output() { within 20 has_lines "$1"; cat out/* | paste -sd ' '; }
