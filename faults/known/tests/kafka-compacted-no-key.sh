#!/usr/bin/env bash
# A record with no key goes to a compacted topic. The message says only that the record "has failed the validation on broker".
# Right: the message says that it needs a key.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../services/common.sh"
cat >Ids.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Ids implements PipelineDefinition {
  public record Id(long id) {}
  public void define(Pipeline p) { p.read("in", Id.class).untimed().writeTo("out"); }
}
JAVA
build app Ids; mkdir in; echo '{"id":1}' >in/a.jsonl
start_brokers 1 log.cleanup.policy=compact; kafka create out 1 || broken "no topic"; up 1
"$R" submit app.jar --name p --parallelism 1 --in in=in --out "out=kafka://$KAFKA/out" >said 2>&1 || broken "$(<said)"
troubled() { "$R" status p --json | jq -r '.problem // empty' >problem && [ -s problem ]; }
within 60 troubled || broken "the topic took the record"
grep -qiw key problem && right "$(<problem)"
wrong "expected a message about the key; got $(<problem)"
