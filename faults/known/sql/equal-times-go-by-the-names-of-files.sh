#!/usr/bin/env bash
# A row is created and deleted at one time, with no place in the log, and the deletion's file sorts first.
# Right: the row is gone, or the script says that it can't tell. With CONTROL=1 the deletion's file sorts last.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
echo '{"op":"c","after":{"id":1},"ts_ms":5,"source":{"ts_ms":5}}' | put in/m.json
echo '{"op":"d","before":{"id":1},"ts_ms":5,"source":{"ts_ms":5}}' | put "in/$(pick a z).json"
echo '{"op":"c","after":{"id":2},"ts_ms":6,"source":{"ts_ms":6}}' | put in/n.json
expect "CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED) $(table in debezium-json); SELECT id FROM t" '[2]' 'equal times|same time'
