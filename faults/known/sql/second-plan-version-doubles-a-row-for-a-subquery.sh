#!/usr/bin/env bash
# At plan version 2, a number is sought in a subquery of texts, two of which spell it.
# Right: the row comes once, or the script stops. With CONTROL=1 the script has plan version 3.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf '{"n":%s,"s":"%s"}\n' 7 7 8 007 | put in/a.json
expect "SET 'reprise.plan-version' = '$(pick 2 3)'; CREATE TABLE t (n INT, s STRING) $(table in json);
  SELECT COUNT(*) FROM t WHERE n IN (SELECT s FROM t)" '[1]' 'plan version'
