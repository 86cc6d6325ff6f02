#!/usr/bin/env bash
# A Parquet file spells a ROW's field zipCode, and the script zipcode. It should be read, or stop the script. With CONTROL=1 they agree.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
declared() { echo "CREATE TABLE z (id INT, address ROW<$1 INT, floors INT>) $(folder z parquet);"; }
run sql -e "$(declared zipCode) INSERT INTO z SELECT 1, ROW(12345, 2)"
got=$("$R" sql --final -e "$(declared "$(triggered && echo zipcode || echo zipCode)") SELECT * FROM z" 2>log) || { grep -q spells log && right "$(<log)"; broken "$(<log)"; }
[[ $got = *12345* ]] && right "$got"
wrong "it reads $got"
