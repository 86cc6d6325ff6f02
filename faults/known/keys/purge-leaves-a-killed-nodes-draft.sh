#!/bin/bash
# After purge, and all the more after purge --all, a directory store should have none of the pipeline's records, even if a
# node was killed while it wrote an object. The control stops the node in good order.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Customer(long id, String note) {}
  public void define(Pipeline p) { p.read("in", Customer.class).untimed().writeTo("out"); }
}
J
build copy Copy; up 1; mkdir in
python3 -c 'import os
for n in range(100000): print("{\"id\":%d,\"note\":\"PRIVATE-%s\"}" % (n, os.urandom(200).hex()))' >in/a.jsonl
from=$(date -u +%FT%TZ)
"$R" submit copy.jar --name p --parallelism 2 --epoch 1s --in 'in=in?follow=true&rate=3000' --out out=out >said 2>&1 || broken "$(<said)"
within 60 has_lines 1 || broken "no output"
if [ -n "${CONTROL:-}" ]; then "$R" cluster down --dir "$D/c" >/dev/null; else
python3 - "$(<c/node-0/pid)" <<'P' || broken "the node was never seen to write"
import glob, os, signal, sys, time
def is_writing():
    for name in glob.glob('c/store/cluster/.*/.*draft*') + glob.glob('c/store/.*draft*'):
        try:
            if b'PRIVATE-' in open(name, 'rb').read(): return True
        except OSError:
            pass
node, end = int(sys.argv[1]), time.time() + 30
while time.time() < end:
    if is_writing():
        os.kill(node, signal.SIGSTOP); time.sleep(0.1)
        if is_writing(): os.kill(node, signal.SIGKILL); sys.exit(0)
        os.kill(node, signal.SIGCONT)
sys.exit(1)
P
sleep 1; fi
up 1; sleep 5
{ "$R" cancel p && sleep 1 && "$R" purge p --from "$from" --to "$(date -u +%FT%TZ)" && "$R" purge p --all; } >said 2>&1 || broken "$(<said)"
left=$(grep -rla PRIVATE- c/store)
[ -z "$left" ] || wrong "$(tail -n 1 said) But records are in $left"
right "the store has no record"
