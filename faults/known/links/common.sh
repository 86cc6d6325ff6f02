# Sourced after lib.sh.
arrive() { mkdir -p in && cat >in/_new && mv in/_new "in/$1"; }
submit() { "$R" submit "$1" --name p "${@:2}" >said 2>&1 || broken "no submit: $(<said)"; }
lines() { cat out/* 2>/dev/null | wc -l; }
