#!/usr/bin/env bash
# One branch takes 15 s over a record, so its epoch can't commit. Another is past the barrier, and fills the store with the NEXT epoch's output.
# The leader rolls both back, but the same happens in every attempt, so the job never ends.
# Right: the job finishes (docs/retention.md). CONTROL=1 has no slow record. Needs user namespaces.
# Marks: namespaces race
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm "$0" "$@"
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Copy.java <<'EOF'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Row(String text) {}
  public void define(Pipeline p) {
    p.read("rows", Row.class).untimed().writeTo("out");
    p.read("jobs", Row.class).untimed().keyBy(Row::text).process("work", Long.class, Row.class, (row, state, out) -> {
      if (state.orElse(0L) == 0) try { Thread.sleep(Long.parseLong(row.text())); } catch (InterruptedException e) { throw new RuntimeException(e); }
      state.set(1L); out.emit(row);
    }).writeTo("done");
  }
}
EOF
mkdir disk in jobs; mount -t tmpfs -o size=64m tmpfs disk || broken "no tmpfs"; trap 'umount -l "$D/disk"; clean_up' EXIT
export REPRISE_STORE=$D/disk/store
build app Copy; up 1 --memory 256m --store "$REPRISE_STORE"
head -c 90000000 /dev/urandom | base64 -w 1000 | sed 's/.*/{"text":"&"}/' > in/a.jsonl; echo "{\"text\":\"$([ -n "${CONTROL:-}" ] && echo 0 || echo 15000)\"}" > jobs/a.jsonl
"$R" submit app.jar --name big --epoch 500ms --parallelism 1 --in "rows=in?rate=10000" --in jobs=jobs --out done=done --out out=out >/dev/null || broken "submit"
within 100 has_lines 120000 && right "the job finished"
"$R" status big | grep -E '^big|problem|epochs'; (cd disk/store/pipelines/big/data && du -sk */*)
wrong "expected 120000 lines; got $(cat out/* 2>/dev/null | wc -l)"
