#!/usr/bin/env bash
# The output's client id may write at any rate, and read 20 KB a second. Its four lanes write 2.2 MB to one partition, with the default settings.
# To find its commit, a lane must read a batch of another lane, which is more than the broker ever sends under that quota. It asks again for ever.
# Right: the job finishes. Reading all of it once at that rate takes 110 s. With CONTROL=1 there is no quota.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
topics create out 1 || broken "no Kafka"
[ -n "${CONTROL:-}" ] || tune quota reprise-p-out consumer_byte_rate "${QUOTA:-20000}" || broken "no quota"
up 1 --memory 256m
changes 1 2000 1000 1000 >in/a.jsonl
began=$SECONDS
timeout "${WAIT:-240}" "$R" submit versions.jar --name p --epoch 30s --parallelism 4 --in in=in --out "out=kafka://$KAFKA/out" --wait >said 2>&1 && right "it finished in $((SECONDS - began)) s"
(($(tune written out) > 0)) || broken "$(<said)"
wrong "the job has not finished in $((SECONDS - began)) s, with $(field p published) of $(field p epoch) epochs published and $(got out) of 2000 records in the topic. Status says: $(problem p)"
