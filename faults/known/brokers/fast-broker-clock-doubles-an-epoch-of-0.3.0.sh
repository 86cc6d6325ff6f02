#!/usr/bin/env bash
# Release 0.3.0 has put an epoch in one topic, and it waits for a second output. The node dies. The broker restarts with its clock eight days ahead, so it forgets the epoch's marker and its producer.
# This release takes over. It finds no note in the store, and by the node's clock the epoch is too young to be forgotten, so it is sent again.
# Right: nothing is repeated. CONTROL=1 lets this release begin the epoch.
# Marks: faketime release-0.3.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
BROKER_SETTINGS=(log.retention.ms=-1 {offsets.retention,producer.id.expiration}.check.interval.ms=500); source "$HERE/common.sh"
for FAKE in /usr/lib/*/faketime/libfaketimeMT.so.1; do [ -f "$FAKE" ] || broken "no libfaketime"; done
AHEAD=("LD_PRELOAD=$FAKE" FAKETIME=+8d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0)
NEW=$R
[ -n "${CONTROL:-}" ] || R=${REPRISE_030:-}
[ -x "$R" ] || broken "REPRISE_030 is not set"
cat >Both.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Both implements PipelineDefinition {
  public void define(Pipeline p) {
    var lines = p.read("in", String.class, Format.text()).untimed();
    lines.writeTo("out", Format.text());
    lines.writeTo("other", Format.text());
  }
}
JAVA
build both Both; seq 100 >in/a.txt
# The second topic refuses records with no key, and so keeps the epoch from counting as published.
topics create out 1 && topics create other 1 cleanup.policy=compact || broken "no Kafka"
up 1 --memory 128m
"$R" submit both.jar --name p --parallelism 1 --in in=in --out "out=kafka://$KAFKA/out" --out "other=kafka://$KAFKA/other" >said 2>&1 || broken "$(<said)"
within 60 holds out 100 && within 30 has_problem p || broken "the first output did not arrive"
node=$(<c/node-0/pid); kill -9 "$node"; gone() { ! grep -qs . "/proc/$node/cmdline"; }; within 20 gone
kill "${STARTED[-1]}"; wait "${STARTED[-1]}"; unset 'STARTED[-1]'
env "${AHEAD[@]}" "$JDK/bin/java" -Xmx512m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 & STARTED+=($!)
forgotten() { [ "$(tune known out)" = 0 ]; }
within 60 holds out 100 && within 60 forgotten || broken "the broker did not forget"
R=$NEW
up 1 --memory 128m
asks() { field p problem | grep -q "can't tell how much of epoch 1 is in out"; }
settled() { asks || holds out 101; }
within 40 settled; holds out 101 || right "nothing was repeated, and the problem is $(problem p)"
wrong "expected 100 records; a read_committed consumer gets $(got out)"
