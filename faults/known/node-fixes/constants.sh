# Sourced after lib.sh. app NAME builds NAME.jar from the members of class App on standard input. App is a Connector too if CONNECTOR is set.
mkdir in
app() {
  { echo 'package com.example; import java.util.stream.*; import dev.reprise.api.*; import dev.reprise.api.connect.*; import java.io.*; import java.nio.file.*; import java.time.*; import java.util.*;'
    echo "public final class App implements PipelineDefinition${CONNECTOR:+, Connector} {"; cat; echo '}'; } >App.java
  mkdir -p "$1/META-INF/services"; [ -z "${CONNECTOR:-}" ] || echo com.example.App >"$1/META-INF/services/dev.reprise.api.connect.Connector"
  build "$1" App
}
# run NAME [OPTION...]: runs NAME.jar over in/, into out-NAME/.
run() { timeout "${LIMIT:-60}" "$R" submit "$1.jar" --name "$1" --parallelism 1 --in in=in --out "out=out-$1" --wait "${@:2}" >said 2>&1; }
lines() { cat "${1:-out}"/* 2>/dev/null | wc -l; }
field() { "$R" status "$1" --json | jq -r ".$2 // empty"; }
has_problem() { [ -n "$(field "$1" problem)" ]; }
# proto NAME: compiles the .proto text on standard input, and Protobuf's library, into NAME/. $PROTOC is then the compiler.
proto() {
  [ -d pb-jars ] || for it in protobuf-java:4.36.2 "protoc:4.36.2:exe:linux-$(uname -m | sed s/aarch64/aarch_64/)"; do
    mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy "-Dartifact=com.google.protobuf:$it" -DoutputDirectory=pb-jars >mvn.log 2>&1 || broken "Maven has no $it"; done
  { echo 'syntax="proto3"; option java_package="com.example"; option java_multiple_files=true;'; cat; } >m.proto
  PROTOC=$(echo "$D"/pb-jars/protoc-*); chmod +x "$PROTOC"; mkdir -p "$1" gen; "$PROTOC" --java_out=gen m.proto || broken protoc
  (cd "$1" && "$JDK/bin/jar" xf ../pb-jars/protobuf-java-*.jar com) && "$JDK/bin/javac" -proc:none -nowarn -cp "$1" -d "$1" gen/com/example/*.java || broken "the classes"
}
# message TYPE TEXT: one short message, after its length.
message() { echo "$2" | "$PROTOC" --encode="$1" m.proto >one.bin; printf "\\x$(printf %02x "$(wc -c <one.bin)")"; cat one.bin; }
