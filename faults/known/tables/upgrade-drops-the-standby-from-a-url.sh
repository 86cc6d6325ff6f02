#!/usr/bin/env bash
# A script names one server. `submit --out` adds a standby and an option. An upgrade with the same script should keep them, or ask.
# With CONTROL=1, --out adds only the option.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/standby.sh"
start_postgres; up 1; must "CREATE TABLE o (id int PRIMARY KEY, v int)"; second=$(free_port); add_standby standby $second
url="$(PGPORT=$PGPORT$(triggered && echo ",127.0.0.1:$second") table o)&refused=set-aside"
copying o >p.sql; send 1 1; run submit p.sql --name p --epoch 1s --out "$url"; await "TABLE o" "1|1"
"$R" upgrade p p.sql >log 2>&1 || { grep -q -- --out log && right "it asks"; broken "$(cat log)"; }
grep -qF "$url" log && right "the URL stays"
wrong "$url became$(grep '^  out ' log | cut -c12-)"
