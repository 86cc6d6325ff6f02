#!/usr/bin/env bash
# The records that put a topic back stall on their way to the broker. The operator resumes the pipeline,
# whose at-least-once output sends a newer value. That should stay the key's last when they arrive.
# With CONTROL=1, the output is exactly-once.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"

up 1 --memory 128m; broker=$(free_port); link=$(free_port)
python3 "$HERE/stall.py" "$link" "$broker" & STARTED+=($!)
start_kafka "$broker" "$link"; topic create o || broken "no topic"; build_latest latest true; mkdir in
triggered && delivery=at-least-once || delivery=exactly-once
run submit latest.jar --name p --set to=o --in "in=$D/in?follow=true" --out "o=kafka://$KAFKA/o?delivery=$delivery" --epoch 1s --parallelism 1
has_committed() { (($(next_epoch) > $1)); }
publish() {
  local epoch=$(next_epoch); send 1 "$1"
  within 60 ends_with o "$1" && within 30 has_committed "$epoch" || broken "the value $1 did not arrive: $(problem)"
}
publish 1; run stop p; from=$(next_epoch); run resume p; publish 2; run stop p

"$R" upgrade p --from-epoch "$from" --republish --tables rewind >first 2>&1 & STARTED+=($!)
within 30 test -e paused || broken "the moment was missed: $(<first)"
run resume p; publish 3

touch woken
within 10 ends_with o 1 && wrong "the key's values are $(values o)"
ends_with o 3 || broken "the key's values are $(values o)"
right "the newer value stays, after $(values o). The command says: $(<first)"
