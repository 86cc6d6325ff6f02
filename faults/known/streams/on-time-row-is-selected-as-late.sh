#!/usr/bin/env bash
# One INSERT has an OVER, which drops late rows, and another keeps those by the manual's WHERE ts <= CURRENT_WATERMARK(ts).
# Each row should be in just one of the two. Row 3 is exactly the lag behind, so it is on time, and row 4 is late.
# In the control row 3 is a second later.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
up 1
cat >job.sql <<SQL
CREATE TABLE scans (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND) WITH ($(followed in));
CREATE TABLE counted (id INT, n BIGINT) WITH ($(folder out));
CREATE TABLE missed (id INT) WITH ($(folder late));
INSERT INTO counted SELECT id, COUNT(*) OVER (ORDER BY ts) FROM scans;
INSERT INTO missed SELECT id FROM scans WHERE ts <= CURRENT_WATERMARK(ts);
SQL
row() { echo "{\"id\":$1,\"ts\":\"2024-01-01 10:00:$2\"}" >>in/a; }
row 1 00; row 2 20
submit || broken "$(<said)"
within 60 has_lines 1 || broken "no output"
row 3 "$(pick 15 16)"; row 4 10; row 5 50
within 60 has_lines 3 && within 20 has_lines 1 late || broken "got $(written out) and $(written late)"
sleep 2
[ "$(written late)" = '{"id":4}' ] && right "only row 4 is late"
wrong "OVER took $(written out), and the late rows are $(written late)"
