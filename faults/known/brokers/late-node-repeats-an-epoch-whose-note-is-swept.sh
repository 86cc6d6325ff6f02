#!/usr/bin/env bash
# A node is paused while it waits for Kafka with its share of an epoch. The leader publishes the share, and the epoch's staged output and notes are swept.
# The broker restarts with its clock eight days ahead, and forgets markers and producers. The node wakes, finds no note, and sends its share again.
# Right: nothing is repeated. With CONTROL=1, the broker's clock is right.
# Marks: faketime race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
BROKER_SETTINGS=(log.retention.ms=-1 {offsets.retention,producer.id.expiration}.check.interval.ms=500 transaction.remove.expired.transaction.cleanup.interval.ms=500); source "$HERE/common.sh"
for FAKE in /usr/lib/*/faketime/libfaketimeMT.so.1; do [ -f "$FAKE" ] || broken "no libfaketime"; done
AHEAD=("LD_PRELOAD=$FAKE" FAKETIME=+8d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0)
[ -z "${CONTROL:-}" ] || AHEAD=()
broker=${STARTED[-1]}
topics create out 1 || broken "no Kafka"
changes 1 100 50 >in/a.jsonl
up 1 --memory 128m
"$R" submit versions.jar --name p --parallelism 4 --epoch 1s --capture none --in 'in=in?follow=true' --out "out=kafka://$KAFKA/out" >said 2>&1 || broken "$(<said)"
up 2 --memory 128m
spread() { [ "$("$R" status p | grep tasks | grep -o 127.0.0.1 | wc -l)" = 2 ]; }
within 60 holds out 100 && within 60 spread || broken "no output, or one node"
changes 101 200 50 >>in/a.jsonl; within 60 holds out 200 || broken "no output from two nodes"
sleep 2; kill -STOP "$broker"; changes 201 300 50 >>in/a.jsonl; sleep 3
late=$(<c/node-1/pid); kill -STOP "$late"; kill -CONT "$broker"
swept() { [ -z "$(find c/store/pipelines/p/data -name 'OUTPUT*' 2>/dev/null)" ]; }
within 90 holds out 300 && within 60 swept || broken "the leader did not publish and sweep"
kill "$broker"; wait "$broker"; unset 'STARTED[-1]'
env "${AHEAD[@]}" "$JDK/bin/java" -Xmx512m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 & STARTED+=($!)
forgotten() { [ -n "${CONTROL:-}" ] || [ "$(tune known out)" = 0 ]; }
within 60 holds out 300 && within 60 forgotten || broken "the broker did not forget"
(($(got out) == 300)) || broken "records were repeated before the node woke"
kill -CONT "$late"
within 40 holds out 301 || right "nothing was repeated"
sleep 3; wrong "the topic has $(got out) records for 300, and status has the problem: '$(problem p)'"
