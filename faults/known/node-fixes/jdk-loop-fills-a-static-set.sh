#!/usr/bin/env bash
# One record makes a single call into the JDK fill a static set. The call runs none of the pipeline's code, so nothing can stop it.
# Right: that pipeline is stopped, the node lives, and its neighbour carries on. CONTROL=1 sends a small number.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Pages.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import java.util.*;
import java.util.stream.*;
public final class Pages implements PipelineDefinition {
  public record Book(int pages) {}
  static final Set<Object> KNOWN = new HashSet<>();
  public void define(Pipeline p) {
    p.read("books", Book.class).untimed()
        .map(Book.class, book -> new Book(Collections.nCopies(book.pages(), 1).stream().map(java.util.concurrent.atomic.AtomicInteger::new).collect(Collectors.toCollection(() -> KNOWN)).size()))
        .writeTo("out");
  }
}
EOF
export REPRISE_JAVA_OPTS=-Xmx256m
build app Pages; up 1 --memory 128m; mkdir good bad
echo '{"pages":1}' | tee good/a.jsonl > bad/a.jsonl
for name in good bad; do
  "$R" submit app.jar --name $name --epoch 1s --parallelism 1 --in "books=$name?follow=true" --out out=out-$name > said 2>&1 || broken "submit: $(<said)"
done
within 60 has_lines 1 out-good && within 60 has_lines 1 out-bad || broken "no output"
alive() { grep -qsaF "$D" "/proc/$(<c/node-0/pid)/cmdline"; }
pages=2000000000; [ -z "${CONTROL:-}" ] || pages=2
echo "{\"pages\":$pages}" >> bad/a.jsonl; began=$SECONDS; sleep 15
echo '{"pages":2}' >> good/a.jsonl
settled() { has_lines 2 out-good || ! alive; }
within 120 settled
[ -z "${VERBOSE:-}" ] || { grep -ahv '^\s' $(find c/node-0 -maxdepth 1 -type f) | cut -c1-200 | tail -20; }
alive || wrong "expected the node to live; it ended after $((SECONDS - began)) s"
has_lines 2 out-good && right "the node lives, and the neighbour carries on after $((SECONDS - began)) s"
wrong "expected a second line from the neighbour; after $((SECONDS - began)) s there is none, and the node's process neither works nor exits"
