#!/usr/bin/env bash
# One task reads six Avro files, each with one xz block of 16 MB. It takes them in turn, and can keep only three blocks open.
# Right: that takes under three times as long as the same records do in one file of six blocks. With CONTROL=1, it reads that one file both times.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Ids.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Ids implements PipelineDefinition {
  public record Id(long id) {}
  public void define(Pipeline p) { p.read("in", Id.class, Format.avro()).untimed().map(String.class, it -> "" + it.id()).writeTo("out", Format.text()); }
}
J
export REPRISE_JAVA_OPTS=-Xmx1g
build ids Ids; up 1; mkdir in one
python3 - xz 16 6 <<'P' || broken "no input"
import json, sys, zlib, lzma, random
def number(n):
    n, out = n << 1, b''
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])
def sized(data): return number(len(data)) + data
codec, mb, files, sync = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), b'0123456789abcdef'
schema = json.dumps({"type": "record", "name": "Id", "fields": [{"name": "id", "type": "long"}, {"name": "text", "type": "string"}]})
head = b'Obj\1' + number(2) + sized(b'avro.schema') + sized(schema.encode()) + sized(b'avro.codec') + sized(codec.encode()) + number(0) + sync
count = mb * 1000
raw = b''.join(number(i) + sized(random.randbytes(50).hex().encode() + b'x' * 900) for i in range(count))
if codec == 'xz': packed = lzma.compress(raw, preset=0)
elif codec == 'deflate': packed = zlib.compress(raw, 1, -15)
else: packed = raw
for n in range(files): open(f'in/{n}.avro', 'wb').write(head + number(count) + sized(packed) + sync)
open('one/a.avro', 'wb').write(head + (number(count) + sized(packed) + sync) * files)
P
timed() { local t=$SECONDS; NAME=$1 start ids.jar --in "in=$2" --out "out=$1"; within 150 has_lines 96000 "$1" || wrong "$2 is not read in 150 s"; took=$((SECONDS - t)); }
timed a one; base=$took; timed b "$(pick in one)"
((took < 3 * base)) && right "$took s against $base s"
wrong "the six files took $took s, and the one took $base s"
