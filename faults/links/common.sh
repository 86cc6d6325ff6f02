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
# far_store [PROXY]: one node, whose store is behind link.py or that proxy. Commands reach the store directly.
far_store() {
  start_minio bucket; local port=$(free_port); echo 0 >delay
  python3 "$HERE/${1:-link.py}" "$port" "${S3##*:}" & STARTED+=($!)
  sleep 1; up 1 ${NODE:-} --store "s3://bucket/store?endpoint=http://127.0.0.1:$port"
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
