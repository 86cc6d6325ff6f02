# Sourced by the cases about Kotlin's unsigned numbers.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"

# run_with KOTLIN_TYPE FIELD: runs a pipeline that keeps and writes a class with one property, v, in the form that Kotlin compiles it to.
run_with() {
  mkdir app in
  echo 'package kotlin; public @interface Metadata { int k(); String[] d1(); String[] d2(); }' > app/Metadata.java
  cat > Readings.java <<EOF
package com.example;
import dev.reprise.api.*;
public final class Readings implements PipelineDefinition {
  public record Event(String key) {}
  @kotlin.Metadata(k = 1, d1 = "\0\0\122\6\20\0\32\2\60\1", d2 = {"v", "Lkotlin/$1;"})
  public static final class Reading { public $2; }
  public void define(Pipeline p) {
    p.read("in", Event.class).untimed().keyBy(Event::key)
        .process("last", Reading.class, Reading.class, (_, state, out) -> out.emit(state.set(new Reading()))).writeTo("out");
  }
}
EOF
  build app Readings; up 1 --memory 64m; echo '{"key":"a"}' > in/a.jsonl
  "$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >/dev/null || broken "submit"
  within 60 has_lines 1 || broken "no output"
}
