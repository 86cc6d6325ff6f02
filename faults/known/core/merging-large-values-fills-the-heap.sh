#!/usr/bin/env bash
# Each record gives a new key a value of 15 MB, which is within the limit, and no key is ever read again. The node has a heap of 512 MB.
# Every task's merge holds a whole value of each layer on the heap, all at once. Either a merging thread runs out and ends the node, or the job fails at each try.
# Right: state "may be larger than a node's memory" (docs/state.md), so the job finishes and the node lives.
# CONTROL=1 stores the same bytes as values of 150 kB.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Models.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Models implements PipelineDefinition {
  public record Use(long model, int bytes) {}
  public void define(Pipeline p) {
    p.read("uses", Use.class).untimed().keyBy(Long.class, Use::model)
        .process("models", byte[].class, Use.class, (use, state, out) -> { state.set(new byte[use.bytes()]); out.emit(use); }).writeTo("out");
  }
}
J
build models Models; REPRISE_JAVA_OPTS=-Xmx512m up 1 --memory 1g --disk 64m; mkdir in
[ -n "${CONTROL:-}" ] && many=100 || many=1
seq $((160 * many)) | sed "s/.*/{\"model\":&,\"bytes\":$((15000000 / many))}/" > in/a.jsonl
"$R" submit models.jar --name p --parallelism 8 --epoch 1s --capture none --in "uses=in?rate=$((16 * many))" --out out=out >/dev/null || broken submit
lives() { kill -0 "$(<c/node-0/pid)" 2>/dev/null; }
over() { ! lives || has_lines $((160 * many)); }
within 60 over
lives && has_lines $((160 * many)) && right "the job finished, and the node lives"
grep -A12 -m1 OutOfMemory c/node-0/log | grep -E 'OutOfMemory|dev.reprise' | cut -c1-200
wrong "after 60 s for a job of 10 s, $(cat out/*.jsonl 2>/dev/null | wc -l) of $((160 * many)) lines are out, and $(lives && echo "status says $("$R" status p --json | jq -c '[.state, .attempt, .problem]' | cut -c1-220)" || echo the node has ended)"
