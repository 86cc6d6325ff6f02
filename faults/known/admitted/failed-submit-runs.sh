#!/usr/bin/env bash
# The node dies just as it has taken a pipeline. `submit` says only that no cluster is up, and the pipeline runs when a node is back.
# Right: `submit` says that the pipeline was, or may have been, taken. It can read that in the store.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Copy.java <<'EOF'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Sale(long id) {}
  public void define(Pipeline p) { p.read("sales", Sale.class).untimed().writeTo("out"); }
}
EOF
build app Copy; mkdir in; echo '{"id":1}' > in/a.jsonl
for try in 1 2 3 4 5 6; do
  up 1 --memory 256m
  timeout 60 python3 -c "
import os
while not os.path.exists('c/store/pipelines/p$try/manifest/changes/0000000001'): pass
os.kill($(<c/node-0/pid), 9)" &
  "$R" submit app.jar --name p$try --parallelism 1 --in sales=in --out out=out$try > said 2>&1; code=$?; wait $!; sleep 1
  [ $code = 0 ] || break
done
[ $code = 0 ] && right "submit succeeded each time"
grep -qiE 'taken|submitted|accepted|may have' said && right "$(<said)"
up 1 --memory 256m; within 30 has_lines 1 out$try || right "the pipeline did not run"
wrong "expected a word that it was taken; got exit $code and \"$(sed "s|$D/||" said | cut -c1-60)...\", and then its output"
