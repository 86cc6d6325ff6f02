#!/bin/bash
# An Avro block may expand to 200 MiB or a quarter of the heap, and a larger one is a bad record. So eight files of
# 200 kB, whose blocks are within that limit, should be read or set aside. The control has the same records in blocks of 1 MiB.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Ids.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Ids implements PipelineDefinition {
  public record Id(long id) {}
  public void define(Pipeline p) { p.read("in", Id.class, Format.avro()).deadLettersTo("dead").untimed().writeTo("out"); }
}
J
export REPRISE_JAVA_OPTS=-Xmx1g
build ids Ids; up 1; mkdir in; each=${EACH:-190}; [ -z "${CONTROL:-}" ] || each=1
python3 - "$each" "${FILES:-8}" <<'P' || broken "no input"
import json, sys, zlib
def number(n):
    n, out = n << 1, b''
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])
def sized(data): return number(len(data)) + data
each, sync = int(sys.argv[1]), b'0123456789abcdef'
schema = json.dumps({"type": "record", "name": "Id", "fields": [{"name": "id", "type": "long"}, {"name": "text", "type": "string"}]})
head = b'Obj\1' + number(2) + sized(b'avro.schema') + sized(schema.encode()) + sized(b'avro.codec') + sized(b'deflate') + number(0) + sync
packer = zlib.compressobj(6, zlib.DEFLATED, -15)
block = number(each) + sized(packer.compress((number(1) + sized(b'x' * (1 << 20))) * each) + packer.flush()) + sync
for n in range(int(sys.argv[2])):
    open(f'in/{n}.avro', 'wb').write(head + block * (190 // each))
P
"$R" submit ids.jar --name p --parallelism 1 --epoch 1s --in in=in --out dead=dead --out out=out >said 2>&1 || broken "$(<said)"
has_ended() { "$R" status p >said 2>&1; grep -qE "p: finished|filled its node's heap" said; }
within 150 has_ended || wrong "it does not finish: $(grep -m1 problem said)"
grep -q 'p: finished' said || wrong "$(du -sk in | cut -f1) kB of input:$(grep -m1 "filled its node's heap" said)"
right "it has finished, with $(cat out/* 2>/dev/null | wc -l) records and $(cat dead/* 2>/dev/null | wc -l) dead letters"
