#!/usr/bin/env bash
# A record holds the iterator of a stream of two items, and each branch of a fork takes the next one.
# It can't be copied, so the second branch gets the second item. Right: both get the first.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Cursors.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Cursors implements PipelineDefinition {
  public record Item(long n) {}
  public record Cursor(Iterator<Long> items) {}
  public void define(Pipeline p) {
    var cursors = p.read("in", Item.class).untimed().map(Cursor.class, it -> new Cursor(List.of(it.n(), it.n() + 1).stream().iterator()));
    for (int i = 0; i < 2; i++) cursors.map(Item.class, it -> new Item(it.items().next())).writeTo("out");
  }
}
EOF
build app Cursors; up 1 --memory 64m; mkdir in; echo '{"n":1}' > in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in in=in --out out=out >/dev/null || broken "submit"
within 60 has_lines 2 || broken "no output"
grep -q '"n":2' out/* && wrong "a branch got the second item"
right "each branch had its own iterator"
