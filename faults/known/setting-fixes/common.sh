# Sourced after lib.sh. app NAME 'MEMBERS' 'EXPRESSION' builds NAME.jar: a keyed count whose field "tag" is the expression.
mkdir in
items() { seq "$1" "$2" | awk '{ printf "{\"id\":%d,\"key\":\"k%d\"}\n", $1, $1 % 7 }' >>"in/${3:-a.jsonl}"; }
field() { "$R" status "$1" --json | jq -r ".$2"; }
app() {
  cat >App.java <<JAVA
package com.example;
import dev.reprise.api.*;
import java.net.*;
import java.time.*;
import java.util.*;
public final class App implements PipelineDefinition {
  public record Item(long id, String key) {}
  public record Counted(long id, String key, long n, String tag) {}
  $2
  public void define(Pipeline p) {
    ${4:-}
    var items = p.read("items", Item.class).untimed();
    items.keyBy(Item::key).process("count", Long.class, Counted.class, (item, state, out) ->
        out.emit(new Counted(item.id(), item.key(), state.set(state.orElse(0L) + 1), $3))).writeTo("counts");
  }
}
JAVA
  build "$1" App
}
down() { "$R" cluster down --dir "$D/c" >/dev/null; }
listed() { "$R" captures "$1" --json 2>/dev/null | grep -qi listed; }
