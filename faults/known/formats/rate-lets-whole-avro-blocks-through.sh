#!/bin/bash
# An Avro container with ordinary blocks of 64 KB is read with rate=100. The pipeline notes the second in which it handles each record.
# CONTROL=1 reads the same records as JSON Lines.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
cat >Rate.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Rate implements PipelineDefinition {
  public record Row(long id, String name) {}
  public void define(Pipeline p) {
    Format<Object> format = p.parameter("format").equals("avro") ? Format.avro() : Format.json();
    if (p.parameter("step").equals("write")) p.read("in", Row.class).untimed().writeTo("out", format);
    else p.read("in", Row.class, format).untimed().map(Long.class, _ -> System.currentTimeMillis() / 1000).writeTo("out");
  }
}
J
build rate Rate; mkdir in; seq 20000 | sed 's/.*/{"id":&,"name":"user-&"}/' >in/a.jsonl; up 1
format=avro; [ "$CONTROL" ] && format=json
timeout 60 "$R" submit rate.jar --name write --set step=write --set format=$format --in in=in --out out=files --wait >said 2>&1 || broken "$(<said)"
"$R" submit rate.jar --name read --set step=read --set format=$format --in 'in=files?rate=100' --out out=out --epoch 1s --parallelism 1 >said 2>&1 || broken "$(<said)"
within 40 has_lines 500 || broken "no output"
most=$(cat out/* | sort | uniq -c | sort -n | tail -1 | awk '{print $1}')
((most <= 200)) && right "at most $most records in a second"
wrong "with rate=100, $most records were read in one second"
