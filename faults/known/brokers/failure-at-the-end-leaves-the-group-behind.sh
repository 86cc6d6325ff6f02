#!/usr/bin/env bash
# A nightly job reads a topic with start=group&follow=false. Kafka pauses just as the first run ends, and its node is then killed.
# The group "is given each commit's offsets", but only the node's tasks tell it, once. So the second run repeats the first.
# Right: each record is written once. With CONTROL=1 nothing fails.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../connectors/common.sh"
cat >Slow.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Slow implements PipelineDefinition {
  public record Sale(long id) {}
  public void define(Pipeline p) {
    p.read("in", Sale.class).untimed().keyBy(Long.class, Sale::id).process("pass", Long.class, Sale.class, (it, state, out) -> {
      if (it.id() == 100) { System.err.println("the last sale"); try { Thread.sleep(4000); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
      out.emit(it);
    }).writeTo("out");
  }
}
J
build app Slow; start_kafka; broker=${STARTED[-1]}; up 1 --memory 128m
sell() { seq "$1" "$2" | sed 's/.*/{"id":&}/' | topics put sales || broken "Kafka took no records"; }
night() { "$R" submit app.jar --name "$1" --parallelism 1 --epoch 1m --in "in=kafka://$KAFKA/sales?$2&group=nightly&follow=false" --out out=out >said 2>&1 || broken "submit: $(<said)"; }
topics create sales 1 || broken "no Kafka"
sell 1 10; night first start=earliest; timeout 60 "$R" wait first >said 2>&1 || broken "$(<said)"
sell 11 100; night second start=group
within 60 grep -q 'the last sale' c/node-0/log || broken "the job did not get to its last record"
if [ -z "${CONTROL:-}" ]; then
  sleep 1; kill -STOP "$broker"
  within 60 has_lines 100; ended=$?; sleep 2
  kill -9 "$(<c/node-0/pid)"; kill -CONT "$broker"; up 1 --memory 128m
  ((ended == 0)) || echo "the output waited for Kafka"
fi
timeout 90 "$R" wait second >said 2>&1 || broken "$(<said)"
sleep 5; sell 101 110; night third start=group; timeout 60 "$R" wait third >said 2>&1 || broken "$(<said)"
twice=$(sort out/*.jsonl | uniq -d | wc -l)
((twice == 0)) && right "each record was written once"
wrong "expected each record once; got $twice of them twice"
