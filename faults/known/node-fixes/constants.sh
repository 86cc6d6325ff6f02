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
