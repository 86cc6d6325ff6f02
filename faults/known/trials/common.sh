# What these cases share. Source it after ../lib.sh.
triggered() { [ -z "${CONTROL:-}" ]; }
must() { sql "$1" >/dev/null || broken "the server refused: $1"; }
# These print a WITH clause.
folder() { echo "WITH ('connector' = 'filesystem', 'path' = '$D/$1', 'format' = '$2'${3:+, $3})"; }
jdbc() { echo "WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = '$1', 'username' = 'postgres'${2:+, $2})"; }
FOLLOW="'source.monitor-interval' = '1 s'"
# put FILE: writes its input to that file at once.
put() { mkdir -p "$(dirname "$1")" && cat >"$D/.next" && mv "$D/.next" "$1"; }
# run COMMAND...: a reprise command that the case can't do without.
run() { timeout 120 "$R" "$@" >"$D/log" 2>&1 || broken "reprise $1: $(cat "$D/log")"; }
rows() { sql "$1" | paste -sd ' '; }
gives() { [ "$(rows "$1")" = "$2" ]; }
problem() { "$R" status "${1:-p}" --json 2>/dev/null | jq -r 'select(.delayed | not) | .problem // empty'; }
# shown FOLDER: the lines of the files that a reader sees there.
shown() { find "$1" -name '.?*' -prune -o -type f -exec cat {} + 2>/dev/null; }
shows() { [ "$(shown "$2" | wc -l)" -ge "$1" ]; }
field() { "$R" status "${2:-p}" --json | jq -r ".$1"; }
# await QUERY ANSWER
await() { within 60 gives "$1" "$2" || broken "$1 gives $(rows "$1" | cut -c1-200), not $2: $(problem)"; }
# next_epoch: the first epoch that has not committed.
next_epoch() { echo $(($(field epoch) + 1)); }
# ask COMMAND...: runs reprise, shows what it says, and sets $code.
ask() { timeout 100 "$R" "$@" >"$D/said" 2>&1; code=$?; echo "> reprise $* (exit $code)"; cut -c1-500 "$D/said" | head -n 6; }
