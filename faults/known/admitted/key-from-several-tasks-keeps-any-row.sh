#!/usr/bin/env bash
# The numbers 1 to 1000 of one file are spread over four tasks, which write them to a table under their last digit.
# Right: each digit has its last number. With CONTROL=1, there is one task.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
cat >Lasts.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Lasts implements PipelineDefinition {
  public record Last(long digit, long n) {}
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> n)
        .process("spread", Long.class, Last.class, (n, state, out) -> out.emit(new Last(n % 10, n)))
        .writeTo("out", Format.<Last>rows().key("digit"));
  }
}
JAVA
build lasts Lasts; start_postgres; up 1 --memory 128m; seq 1000 | arrive a
sql 'CREATE TABLE lasts (digit bigint PRIMARY KEY, n bigint)'
tasks=4; [ -z "${CONTROL:-}" ] || tasks=1
submit lasts.jar --wait --parallelism $tasks --in in=in --out "out=postgres://127.0.0.1:$PGPORT/postgres/lasts?user=postgres"
[ "$(sql 'SELECT min(n) FROM lasts')" = 991 ] && right "each digit has its last number"
wrong "expected 991 to 1000; got $(sql 'SELECT n FROM lasts ORDER BY n' | xargs)"
