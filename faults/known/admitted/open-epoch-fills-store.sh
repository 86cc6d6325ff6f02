#!/usr/bin/env bash
# One epoch of a backlog stages more output than the store has room for. No barrier is sent in time, so nothing can commit or be freed.
# The store stays full until someone cancels the job, and a small neighbour may stop too. With EPOCH=1s the same job finishes.
# Right: the job finishes, in shorter epochs. Needs user namespaces.
# Marks: namespaces race
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm "$0" "$@"
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Copy.java <<'EOF'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Row(String text) {}
  public void define(Pipeline p) { p.read("rows", Row.class).untimed().writeTo("out"); }
}
EOF
mkdir disk in small; mount -t tmpfs -o size=64m tmpfs disk || broken "no tmpfs"; trap 'umount -l "$D/disk"; clean_up' EXIT
export REPRISE_STORE=$D/disk/store
build app Copy; up 1 --memory 256m --store "$REPRISE_STORE"
head -c 90000000 /dev/urandom | base64 -w 1000 | sed 's/.*/{"text":"&"}/' > in/a.jsonl; echo '{"text":"1"}' > small/a.jsonl
"$R" submit app.jar --name small --epoch 1s --parallelism 1 --in 'rows=small?follow=true' --out out=out-small >/dev/null || broken "submit"
within 60 has_lines 1 out-small || broken "no output"
"$R" submit app.jar --name big ${EPOCH:+--epoch $EPOCH} --parallelism 1 --in 'rows=in?rate=10000' --out out=out >/dev/null || broken "submit"
within 60 has_lines 120000 && right "the job finished"
echo '{"text":"2"}' >> small/a.jsonl; within 15 has_lines 2 out-small
"$R" status big | grep -E '^big|problem|epochs|captures' | sed "s|$D/||g"
wrong "expected 120000 lines, and 2 from the neighbour; got $(cat out/* 2>/dev/null | wc -l) and $(cat out-small/* | wc -l)"
