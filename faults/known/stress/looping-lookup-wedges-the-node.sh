#!/usr/bin/env bash
# A lookup's client loops for ever, in the pipeline's own code. Each try that times out is left running and another is started,
# so the loops take ever more of the node's threads and cores. cancel ends none of them.
# Right: as for any loop of a pipeline's, "cancel throws it out of its loop", and the node is idle again.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Owner.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
import java.util.Map;
public final class Owner implements PipelineDefinition {
  public record Account(String id) {}
  static final Map<String, String> PARENT = Map.of("a", "b", "b", "a");
  public void define(Pipeline p) {
    Lookup<String, String> roots = p.lookup("roots", String.class, String.class).timeout(Duration.ofMillis(500)).retries(2).calling(id -> {
      while (PARENT.containsKey(id)) id = PARENT.get(id);
      return id;
    });
    p.read("accounts", Account.class).untimed().map(Account.class, account -> new Account(roots.get(account.id()))).writeTo("out");
  }
}
JAVA
build app Owner; REPRISE_AUDIT_EVERY=0s up 1 --memory 64m; NODE=$(<c/node-0/pid)
mkdir in; echo '{"id":"a"}' >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in 'accounts=in?follow=true' --out out=out >/dev/null 2>&1 || broken "submit"
restarted() { [ "$("$R" status p --json | jq .attempt)" -ge 4 ]; }
within 70 restarted
timeout 30 "$R" cancel p >/dev/null || wrong "expected cancel to succeed; got a failure"
sleep 8
ticks() { awk '{print $14 + $15}' /proc/$NODE/stat; }
before=$(ticks); sleep 3; load=$((($(ticks) - before) / 3))
running=$(cat /proc/$NODE/task/*/stat | grep -c '(reprise-task.*) R')
((load < 50)) && right "the node is idle after cancel"
wrong "expected an idle node 8 s after cancel; got $load% of a core, with $running threads still in the loop"
