# Sourced after lib.sh.
must() { timeout 120 "$R" "$@" >last.log 2>&1 || broken "reprise $*: $(<last.log)"; }
build_tally() {
  cat >Tally.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Tally implements PipelineDefinition {
  public record Item(long id, String key) {}
  public void define(Pipeline p) {
    p.read("in", Item.class).untimed().keyBy(Item::key)
        .process("count", Long.class, Long.class, (item, state, out) -> { state.set(state.orElse(0L) + 1); out.emit(item.id()); }).writeTo("out");
  }
}
J
  build tally Tally
}
# far_store: one node, whose store is behind link.py. Commands reach the store directly.
far_store() {
  start_minio bucket; local port=$(free_port); echo 0 >delay
  python3 "$HERE/link.py" "$port" "${S3##*:}" & STARTED+=($!)
  sleep 1; up 1 --store "s3://bucket/store?endpoint=http://127.0.0.1:$port"
  export REPRISE_STORE="s3://bucket/store?endpoint=$S3"
}
# feed RATE SECONDS: appends so many lines of 4 kB a second.
feed() {
  python3 - "$@" <<'P'
import base64, os, sys, time
began, n, file = time.time(), 0, open("in/a.jsonl", "a")
while (now := time.time() - began) < int(sys.argv[2]):
    while n < int(sys.argv[1]) * now:
        n += 1; file.write('{"id":%d,"key":"k%d","note":"%s"}\n' % (n, n % 97, base64.b64encode(os.urandom(3000)).decode()))
    file.flush(); time.sleep(0.05)
P
}
arrive() { mkdir -p in && cat >in/_new && mv in/_new "in/$1"; }
submit() { "$R" submit "$1" --name p "${@:2}" >said 2>&1 || broken "no submit: $(<said)"; }
lines() { cat out/* 2>/dev/null | wc -l; }
free_port() { local p; while p=$((20000 + SRANDOM % 1000)); ss -Htan "sport = :$p" | grep -q .; do :; done; echo $p; }
# far_store [NODE OPTION...]: replaces the one above. Sets $NODE.
far_store() {
  start_minio bucket; local port=$(free_port); echo 0 0 0 >link
  python3 "$HERE/link.py" "$port" "${S3##*:}" & STARTED+=($!); sleep 1
  REPRISE_STORE="s3://bucket/store?endpoint=http://127.0.0.1:$port" "$R" node --dir "$D/n" --listen "127.0.0.1:$(free_port)" "$@" >node.log 2>&1 & NODE=$!; STARTED+=($!)
  export REPRISE_STORE="s3://bucket/store?endpoint=$S3"
  within 60 nodes_up 1 || broken "no node: $(<node.log)"
}
nodes_up() { [ "$("$R" level --json 2>/dev/null | jq '.nodes | length')" = $1 ]; }
count() { "$R" captures p >caps; listed=$(grep -cw listed caps) pending=$(grep -cw pending caps) gaps=$(grep -cw gap caps); said="$listed listed, $pending pending, $gaps gaps"; }
# build_chain: makes chain.jar. It has as many quick keyed steps as the parameter "quick" says, and then one that takes 2 ms a record.
build_chain() {
  cat >Chain.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Chain implements PipelineDefinition {
  public void define(Pipeline p) {
    Flow<Long> flow = p.read("in", Long.class).untimed();
    for (int i = 0; i < Integer.parseInt(p.parameter("quick")); i++) {
      flow = flow.keyBy(Long.class, n -> n % 1000).process("quick" + i, Long.class, Long.class, (n, state, out) -> out.emit(n));
    }
    flow = flow.keyBy(Long.class, n -> n % 1000).process("score", Long.class, Long.class, (n, state, out) -> {
      try { Thread.sleep(2); } catch (InterruptedException e) { throw new IllegalStateException(e); }
      out.emit(n);
    });
    flow.writeTo("out");
  }
}
J
  build chain Chain
}

# longest_pause SECONDS: watches out/ for that long, and prints the longest time without a new file.
longest_pause() {
  local end=$((SECONDS + $1)) at=$SECONDS most=0 seen now
  while ((SECONDS < end)); do
    now=$(ls out | wc -l); ((SECONDS - at > most)) && most=$((SECONDS - at))
    [ "$now" = "${seen:-}" ] || at=$SECONDS seen=$now
    sleep 0.2
  done; echo $most
}
