#!/usr/bin/env bash
# The output's client id may read 4 KB a second. Another program writes records of 60 KB to the same partition.
# To find its commit, a lane must read past one of those, which is more than the broker ever sends under that quota. It asks again for ever.
# Right: the job finishes. With CONTROL=1 there is no other writer.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
topics create out 1 || broken "no Kafka"
tune quota reprise-p-out consumer_byte_rate 4000 || broken "no quota"
up 1 --memory 256m
changes 1 20 20 >in/a.jsonl
if [ -z "${CONTROL:-}" ]; then
  # It writes for 20 s, which the job needs only a part of.
  python3 -c 'import time
for _ in range(2000): print("x" * 60000, flush=True); time.sleep(0.01)' | topics put out &
  STARTED+=($!)
  begun() { (($(tune written out) > 0)); }; within 30 begun || broken "the other program wrote nothing"
fi
timeout "${WAIT:-75}" "$R" submit versions.jar --name p --epoch 500ms --parallelism 1 --in 'in=in?rate=4' --out "out=kafka://$KAFKA/out" --wait >said 2>&1 && right "it finished"
(($(field p epoch) > 0)) || broken "$(<said)"
wrong "the job has not finished, with $(field p published) of $(field p epoch) epochs published. Status says: $(problem p)"
