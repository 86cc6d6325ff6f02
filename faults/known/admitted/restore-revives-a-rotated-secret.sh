#!/usr/bin/env bash
# The cluster's secret is rotated after a backup, which is then restored. The token for metrics is made from the secret.
# Right: a node refuses the old secret's token. With CONTROL=1, the backup is made after the rotation.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
up 1 --memory 128m
run console --metrics-token; old=$(<said)
[ -n "${CONTROL:-}" ] || run backup "$D/backup"
run rotate-secret
[ -z "${CONTROL:-}" ] || run backup "$D/backup"
lose_store
metrics=127.0.0.1:$(free_port)
"$R" node --dir "$D/node" --listen "127.0.0.1:$(free_port)" --memory 128m --metrics "$metrics" >node.log 2>&1 & STARTED+=($!)
answers() { [ "$(curl -so /dev/null -w '%{http_code}' -H "Authorization: Bearer $1" "http://$metrics/metrics")" = "$2" ]; }
within 30 answers nonsense 401 || broken "the node does not guard its metrics: $(<node.log)"
within 3 answers "$old" 401 && right "the old secret's token is refused"
within 15 answers "$old" 200 || broken "the node serves no metrics"
wrong "the old secret's token opens the metrics again"
