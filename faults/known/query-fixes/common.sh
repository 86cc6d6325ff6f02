# Sourced after lib.sh. app NAME builds NAME.jar from the members of class App on standard input.
mkdir in
app() {
  { echo 'package com.example; import dev.reprise.api.*; import java.time.*; import java.util.*; import java.util.concurrent.*; import java.util.stream.*; import java.util.regex.*;'
    echo 'public final class App implements PipelineDefinition {'; cat; echo '}'; } >App.java
  build "$1" App
}
# run NAME [OPTION...]: runs NAME.jar over in/, into out-NAME/.
run() { timeout "${LIMIT:-40}" "$R" submit "$1.jar" --name "$1" --parallelism 1 --in in=in --out "out=out-$1" --wait "${@:2}" >said 2>&1; }
down() { "$R" cluster down --dir "$D/c" >/dev/null; }
