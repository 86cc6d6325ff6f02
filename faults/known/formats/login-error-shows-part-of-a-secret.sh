#!/bin/bash
# A Kafka input has password="${secret:kafka}" in its JAAS line, as the manual advises for OAuth. The secret is rotated to one that has a quote in it. Kafka's error quotes the rest of the password, which is shown by `status` and written to the store.
# CONTROL=1 rotates it to one without the quote. KAFKA_JARS may name a folder of a broker's jars.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
if [ -d "${KAFKA_JARS:-}" ]; then ln -s "$KAFKA_JARS" kafka-jars; else artifacts kafka-jars org.apache.kafka:kafka_2.13:4.4.0; fi
broker=127.0.0.1:$(free_port) plain=127.0.0.1:$(free_port) controller=127.0.0.1:$(free_port); module=org.apache.kafka.common.security.plain.PlainLoginModule
printf '%s\n' process.roles=broker,controller node.id=1 "log.dirs=$D/kafka" "controller.quorum.voters=1@$controller" controller.listener.names=CONTROLLER offsets.topic.{replication.factor,num.partitions}=1 \
  "listeners=SASL_PLAINTEXT://$broker,PLAINTEXT://$plain,CONTROLLER://$controller" listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT sasl.enabled.mechanisms=PLAIN "listener.name.sasl_plaintext.plain.sasl.jaas.config=$module required user_eta=\"first-password\";" >kafka.properties
"$JDK/bin/java" -cp 'kafka-jars/*' kafka.tools.StorageTool format --cluster-id=q1Sh-9_ISia_zwGINzRvyQ -c kafka.properties >kafka.log 2>&1
"$JDK/bin/java" -Xmx384m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 & STARTED+=($!)
cat >Make.java <<'J'
import java.util.*; import org.apache.kafka.clients.admin.*;
void main(String[] a) throws Exception { try (var admin = Admin.create(Map.of("bootstrap.servers", a[0]))) { admin.createTopics(List.of(new NewTopic("t", 1, (short) 1))).all().get(); } }
J
timeout 40 "$JDK/bin/java" -cp 'kafka-jars/*' Make.java "$plain" >>kafka.log 2>&1 || broken "no topic: $(grep -v SLF4J kafka.log | head -12)"
build_copy; mkdir secrets; echo first-password >secrets/kafka; export REPRISE_SECRETS=$D/secrets; up 1
"$R" submit copy.jar --name copy --out out=out --parallelism 1 \
  --in "in=kafka://$broker/t?security.protocol=SASL_PLAINTEXT&sasl.mechanism=PLAIN&sasl.jaas.config=$module"' required username="eta" password="${secret:kafka}";' >said 2>&1 || broken "$(<said)"
quote='"'; [ "$CONTROL" ] && quote=; echo "x${quote}CorrectHorseBatteryStaple" >secrets/kafka
"$R" rescale copy --parallelism 2 >/dev/null 2>&1; within 40 has_problem copy || broken "it did not log in again"; sleep 3
stored=$(grep -rla CorrectHorse c/store | wc -l)
problem copy | grep -q CorrectHorse || ((stored > 0)) || right "$(problem copy)"
wrong "$stored objects of the store have the password, less its first two characters, and status says: $(problem copy)"
