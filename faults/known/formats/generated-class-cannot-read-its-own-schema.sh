#!/bin/bash
# A class is generated from a Debezium schema, whose created_at is a long with "connect.name":"io.debezium.time.MicroTimestamp". It can't read records of that very schema, and the advice is to edit the generated class.
# CONTROL=1 uses Debezium's Timestamp, which is in milliseconds.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
kind=MicroTimestamp; [ "$CONTROL" ] && kind=Timestamp
echo '{"type":"record","name":"Order","namespace":"shop","fields":[{"name":"id","type":"long"},{"name":"created_at","type":{"type":"long","connect.version":1,"connect.name":"io.debezium.time.'$kind'"}}]}' >order.avsc
generate copy order.avsc
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", shop.Order.class, Format.avro()).deadLettersTo("bad").untimed().writeTo("out"); }
}
J
build copy Copy; mkdir in; avro write in/a.avro order.avsc '{"id":1,"created_at":1798761600000000}' || broken "no input"; up 1
"$R" submit copy.jar --name copy --in in=in --out out=out --out bad=bad >said 2>&1 || broken "$(<said)"
within 40 ended copy || broken "it neither ends nor fails"
grep -qs 1798761600000000 out/* && right "$(cat out/*)"
wrong "$(problem copy)"
