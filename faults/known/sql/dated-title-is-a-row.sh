#!/usr/bin/env bash
# Under ignore-parse-errors a short line with no value is a title, and is passed over. This one has a date. With CONTROL=1 it has none.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"
printf '%s\n1,2\n' "Exported $(triggered && echo '9 Jan 2027') by the billing system" | put t/a
got=$("$R" sql --final -e "CREATE TABLE t (id INT, v INT) $(folder t csv "'csv.ignore-parse-errors' = 'true'"); SELECT * FROM t" 2>log) || wrong "$(cat log)"
[ "$got" = "[1, 2]" ] && right "$got"; wrong $got
