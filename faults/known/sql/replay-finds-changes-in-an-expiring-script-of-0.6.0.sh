#!/usr/bin/env bash
# Release 0.6.0 ($REPRISE_060) runs a script with a lifetime. This release replays a chain of it with the same script.
# Right: nothing changes, or it says that it can't verify. With CONTROL=1 the script has no lifetime.
# Marks: release-0.6.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
NEW=$R; R=${REPRISE_060:?}; up 1 --memory 128m
printf '1,2\n2,3\n' | put in/a.csv
cat >p.sql <<S
SET 'table.exec.state.ttl' = '$(pick 1 0) h';
CREATE TABLE t (k INT, n INT) $(table in csv); CREATE TABLE o (k INT) $(table out json);
CREATE VIEW d AS SELECT DISTINCT k, n FROM t;
INSERT INTO o SELECT a.k FROM d a JOIN d b ON a.n = b.k;
S
start p.sql --wait
run fetch p --chain "$("$R" find p --field k=1 | head -1 | cut -d ' ' -f 1)" -o p.bundle
"$NEW" replay p.bundle --code p.sql >said 2>&1; code=$?
((code == 0 || code == 3)) && right "$(head -1 said)"
grep -q 'This code changes' said || broken "$(<said)"
wrong "$(grep 'This code changes' said)"
