#!/usr/bin/env bash
# A pipeline's state outgrows the store, and another writer takes whatever room there is. The operator stops the pipeline, and then removes it.
# Right: `cancel` and `purge --all` free the store, by the room that is set aside. CONTROL=1 leaves the stop out.
# Marks: race namespaces
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -rm "$0" "$@"
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Keep.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Keep implements PipelineDefinition {
  public record Item(long id, String note) {}
  public void define(Pipeline p) {
    p.read("in", Item.class).untimed().keyBy(Long.class, Item::id).process("keep", String.class, Long.class, (i, s, out) -> { s.set(i.note()); out.emit(i.id()); }).writeTo("out");
  }
}
J
build keep Keep
mkdir disk in && mount -t tmpfs -o size=20m none disk || broken "no tmpfs"
trap 'umount -l "$D/disk"; clean_up' EXIT
export REPRISE_STORE=$D/disk/store
up 2 --store "$REPRISE_STORE" --memory 256M
python3 -c 'import base64,os
for n in range(1,20001): print("{\"id\":%d,\"note\":\"%s\"}" % (n, base64.b64encode(os.urandom(3000)).decode()))' >in/a.jsonl
must() { timeout 120 "$R" "$@" >said 2>&1 || broken "reprise $*: $(<said)"; }
must submit keep.jar --name p --parallelism 2 --epoch 500ms --in "in=in?rate=400" --out out=out --capture none
within 60 eval '"$R" status p | grep -q "is full"' || broken "the store did not fill"
sleep 10
fill() { for _ in $(seq 100); do cat /dev/zero >>disk/other 2>/dev/null; sleep 0.03; done; } # Writes that fail take room for a moment.
fill; [ -n "${CONTROL:-}" ] || { timeout 100 "$R" stop p; echo "stop exited with $?"; fill; }
timeout 100 "$R" cancel p >cancel.log 2>&1; timeout 100 "$R" purge p --all >purge.log 2>&1
used=$(du -sk disk/store | cut -f1)
((used < 2000)) && right "the store is down to $used kB"
wrong "the store still has $used kB, of which $(du -ck disk/store/pipelines/p/manifest/*reserve* | tail -n 1 | cut -f1) are its reserve. cancel: $(head -n 1 cancel.log). purge: $(head -n 1 purge.log)"
