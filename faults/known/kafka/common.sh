# Sourced after lib.sh. What the cases in this folder share.
source "$HERE/../tables/common.sh"

# start_kafka PORT [ADVERTISED_PORT]: starts a broker whose topics are compacted, and sets $KAFKA, the address that clients use.
start_kafka() {
  cat >kafka.xml <<'XML'
<project><modelVersion>4.0.0</modelVersion><groupId>com.example</groupId><artifactId>broker</artifactId><version>1</version><dependencies>
<dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>4.4.0</version></dependency></dependencies></project>
XML
  mvn -q -f kafka.xml dependency:copy-dependencies "-DoutputDirectory=$D/kafka-jars" >kafka.log 2>&1 || broken "no Kafka: $(<kafka.log)"
  KAFKA=127.0.0.1:${2:-$1}; local controller=127.0.0.1:$(free_port)
  printf '%s\n' process.roles=broker,controller node.id=1 "log.dirs=$D/kafka" "controller.quorum.voters=1@$controller" controller.listener.names=CONTROLLER \
    "listeners=PLAINTEXT://127.0.0.1:$1,CONTROLLER://$controller" "advertised.listeners=PLAINTEXT://$KAFKA" log.cleanup.policy=compact \
    offsets.topic.{replication.factor,num.partitions}=1 transaction.state.log.{replication.factor,min.isr,num.partitions}=1 >kafka.properties
  "$JDK/bin/java" -cp 'kafka-jars/*' kafka.tools.StorageTool format --cluster-id=q1Sh-9_ISia_zwGINzRvyQ -c kafka.properties >kafka.log 2>&1
  "$JDK/bin/java" -Xmx512m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 & STARTED+=($!)
  "$JDK/bin/javac" -proc:none -cp 'kafka-jars/*' -d tool "$HERE/TopicTool.java" || broken "TopicTool.java does not build"
}

# topic create|values NAME
topic() { "$JDK/bin/java" -Xmx256m -cp 'kafka-jars/*:tool' TopicTool "$KAFKA" "$@" 2>>kafka.log; }

# values TOPIC: the field v of each committed message whose id is 1.
values() { topic values "$1" | jq 'select(.id == 1).v' | paste -sd ' '; }
ends_with() { [[ " $(values "$1")" == *" $2" ]]; }

# build_latest NAME CONDITION: makes NAME.jar, which sends the items that meet it to the outputs in its parameter "to", with their ids as keys.
build_latest() {
  cat >Latest.java <<JAVA
package com.example;
import dev.reprise.api.*;
public final class Latest implements PipelineDefinition {
  public record Item(long id, long v) {}
  public void define(Pipeline p) {
    var items = p.read("in", Item.class).untimed().filter(it -> $2);
    for (String output : p.parameter("to").split(" ")) {
      items.writeTo(output, Format.<Item>envelope(Format.json(), (it, envelope) -> envelope.key("k" + it.id())));
    }
  }
}
JAVA
  build "$1" Latest
}
