# What the Kafka cases share. Source it after ../lib.sh.
# artifacts FOLDER GROUP:NAME:VERSION[:TYPE:CLASSIFIER]...: copies them and their dependencies there, with Maven.
artifacts() {
  local each group name version type classifier
  { echo '<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies>'
    for each in "${@:2}"; do
      IFS=: read -r group name version type classifier <<<"$each"
      echo "<dependency><groupId>$group</groupId><artifactId>$name</artifactId><version>$version</version>${type:+<type>$type</type><classifier>$classifier</classifier>}</dependency>"
    done; echo '</dependencies></project>'; } >"$1.xml"
  mvn -q -f "$1.xml" dependency:copy-dependencies "-DoutputDirectory=$D/$1" >"$1.log" 2>&1 || broken "can't get ${*:2}"
}

# start_kafka [SETTING...]: sets $KAFKA, the broker's address. `topics` then runs Topics.java on it.
start_kafka() {
  artifacts kafka-jars org.apache.kafka:kafka_2.13:4.4.0
  KAFKA=127.0.0.1:$(free_port); local controller=127.0.0.1:$(free_port)
  printf '%s\n' process.roles=broker,controller node.id=1 "log.dirs=$D/kafka" "controller.quorum.voters=1@$controller" \
    controller.listener.names=CONTROLLER "listeners=PLAINTEXT://$KAFKA,CONTROLLER://$controller" offsets.topic.{replication.factor,num.partitions}=1 \
    transaction.state.log.{replication.factor,min.isr,num.partitions}=1 "$@" >kafka.properties
  "$JDK/bin/java" -cp 'kafka-jars/*' kafka.tools.StorageTool format --cluster-id=q1Sh-9_ISia_zwGINzRvyQ -c kafka.properties >kafka.log 2>&1
  "$JDK/bin/java" -Xmx512m -cp 'kafka-jars/*' kafka.Kafka kafka.properties >>kafka.log 2>&1 &
  STARTED+=($!)
  "$JDK/bin/javac" -proc:none -cp 'kafka-jars/*' -d topics "$HERE/Topics.java" || broken "Topics.java does not build"
}
topics() { "$JDK/bin/java" -Xmx256m -cp 'kafka-jars/*:topics' Topics "$KAFKA" "$@" 2>>kafka.log; }
upserts() { echo "WITH ('connector' = 'upsert-kafka', 'topic' = '$1', 'properties.bootstrap.servers' = '$KAFKA', 'key.format' = 'json', 'value.format' = 'json'${2:+, $2})"; }
# last TOPIC: the ids and values that its messages add up to.
last() { topics get "$1" full | awk -F'\t' '{ v[$2] = $3 } END { for (k in v) if (v[k] != "null") print v[k] }' | jq -r '"\(.id)|\(.v)"' | sort -n | paste -sd ' '; }
holds() { [[ " $(last "$1") " == *" $2 "* ]]; }
