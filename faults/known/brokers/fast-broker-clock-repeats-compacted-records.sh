#!/usr/bin/env bash
# One lane has put its share of an epoch in a compacted topic, and the other is stuck. The node dies. Another writer replaces every key, and compaction removes the lane's records.
# The broker restarts with its clock two days ahead, so compaction removes their commit too. By the node's clock it is too soon for that, so the share is sent again.
# Right: nothing is repeated. With CONTROL=1, the broker's clock is right.
# Marks: faketime race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
BROKER_SETTINGS=(log.cleaner.backoff.ms=200); source "$HERE/common.sh"
for FAKE in /usr/lib/*/faketime/libfaketimeMT.so.1; do [ -f "$FAKE" ] || broken "no libfaketime"; done
AHEAD=("LD_PRELOAD=$FAKE" FAKETIME=+2d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0)
[ -z "${CONTROL:-}" ] || AHEAD=()
cat >Replace.java <<'JAVA'
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
public class Replace {
  public static void main(String[] a) throws Exception {
    try (var producer = new KafkaProducer<>(java.util.Map.<String, Object>of("bootstrap.servers", a[0]), new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < 100; i++) { producer.send(new ProducerRecord<>("out", "k" + i % 20, "newer")).get(); Thread.sleep(100); }
    }
  }
}
JAVA
replace() { "$JDK/bin/java" -Xmx256m -cp 'kafka-jars/*' Replace.java "$KAFKA" 2>>kafka.log || broken "the other writer failed"; }
ours() { topics get out | grep -c version; }
# The last record is too large for the topic, and so keeps the epoch from counting as published.
{ changes 1 20 20; changes 21 21 20 30000; } >in/a.jsonl
topics create out 1 cleanup.policy=compact segment.ms=500 min.cleanable.dirty.ratio=0 max.message.bytes=20000 || broken "no Kafka"
up 1 --memory 128m
"$R" submit versions.jar --name p --parallelism 2 --in in=in --out "out=kafka://$KAFKA/out" >said 2>&1 || broken "$(<said)"
within 60 holds out 20 && within 30 has_problem p || broken "the output did not arrive"
sleep 5
node=$(<c/node-0/pid); kill -9 "$node"; gone() { ! grep -qs . "/proc/$node/cmdline"; }; within 20 gone
replace; (($(ours) == 0)) || broken "the topic was not compacted"
kill "${STARTED[-1]}"; wait "${STARTED[-1]}"; unset 'STARTED[-1]'
env "${AHEAD[@]}" "$JDK/bin/java" -Xmx512m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 & STARTED+=($!)
replace
up 1 --memory 128m
repeated() { (($(ours) > 0)); }
within 30 repeated || right "nothing was repeated, and the problem is $(problem p)"
wrong "$(ours) records were sent again, over newer values"
