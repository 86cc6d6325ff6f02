#!/usr/bin/env bash
# REGEXP with a repeated group should match a text of 100,000 characters.
source "$(dirname "$0")/../lib.sh"
mkdir in; python3 -c 'print("{\"s\":\"" + "a" * 100_000 + "\"}")' >in/a.jsonl
echo "CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'json');" >t.sql
matches() { said=$(timeout 60 "$R" sql t.sql --final -e "SELECT REGEXP(s, '$1') FROM t" 2>&1) && grep -qi true <<<"$said"; }
matches '[ab]*' || broken "$said"
matches '(a|b)*' && right "it matches"
wrong "$(head -5 <<<"$said")"
