#!/usr/bin/env bash
# A Kafka table has 'properties.auto.offset.reset' = 'earliest', and retention deletes records while its pipeline is stopped.
# By reference/kafka.md, to which SQL's properties.* lead, it should go on without them.
# In the control the same option is given in the input's URL.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
start_kafka log.retention.check.interval.ms=500 log.initial.task.delay.ms=500; up 1
topics create scans 1 retention.ms=-1 || broken "no topic"
cat >job.sql <<SQL
CREATE TABLE scans (id INT) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = '$KAFKA', 'topic' = 'scans', 'format' = 'json',
  'scan.startup.mode' = 'earliest-offset', 'properties.auto.offset.reset' = 'earliest');
CREATE TABLE copies (id INT) WITH ($(folder out));
INSERT INTO copies SELECT id FROM scans;
SQL
set -f; submit $(pick '' "--in scans=kafka://$KAFKA/scans?auto.offset.reset=earliest") || broken "$(<said)"; set +f
echo '{"id":1}' | topics put scans
within 60 has_lines 1 || broken "no output"
"$R" stop job >said 2>&1 || broken "$(<said)"
echo '{"id":2}' | topics put scans
topics set scans retention.ms 1
deleted() { [ "$(topics first scans)" = 2 ]; }
within 60 deleted || broken "Kafka deleted nothing"
topics set scans retention.ms -1
echo '{"id":3}' | topics put scans
"$R" resume job >said 2>&1 || has_problem || broken "$(<said)"
within 25 has_lines 2 && right "it went on: $(written out)"
has_problem || broken "no output and no problem"
wrong "it stopped: $(problem)"
