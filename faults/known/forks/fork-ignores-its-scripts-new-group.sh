#!/usr/bin/env bash
# A fork has replaced its parent, which is cancelled. Its script is then given a new consumer group, and upgraded. That group must get its offsets,
# as it did on 0.5.0. With CONTROL=1 the same upgrade is made of a pipeline that is no fork.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
source "$HERE/kafka.sh"
start_kafka; up 1
within 60 topics create sales && within 60 topics rewind first sales || broken "no topic"
script() {
  echo "CREATE TABLE sales (id BIGINT) WITH ('connector' = 'kafka', 'topic' = 'sales', 'properties.bootstrap.servers' = '$KAFKA', 'format' = 'json',
      'properties.group.id' = '$1');
    CREATE TABLE copied (id BIGINT) WITH ('connector' = 'filesystem', 'path' = '$D/out', 'format' = 'json');
    INSERT INTO copied SELECT id FROM sales;"
}
script first >p.sql; name=p
topics put sales '' '{"id":1}'
submit || broken "no submission"
within 60 has_lines 1 || broken "nothing was published"
if triggered; then run cancel p; run fork p q p.sql; name=q; fi
script second >p.sql
"$R" upgrade $name p.sql >said 2>&1 || right "the upgrade is refused: $(<said)"
topics put sales '' '{"id":2}'
within 60 has_lines 2 || broken "the second record was not published"
run stop $name
[ "$(topics offset second)" = 2 ] && right "the script's new group has the offset"
wrong "the script's new group has no offset. The input is $("$R" status $name | grep -o 'kafka://[^ ]*')"
