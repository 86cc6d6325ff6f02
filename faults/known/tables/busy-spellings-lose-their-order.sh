#!/usr/bin/env bash
# A citext key is written as Ann, then as ann, and Ann is deleted, which spares the row. Then ann is written 20 times more, and Ann
# is deleted again. All 200 rows should stay, as they do with one task. With CONTROL=1 the pipeline has one task, and not four.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Users.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Users implements PipelineDefinition {
  public record User(String name, boolean gone) {}
  public void define(Pipeline p) {
    p.read("in", User.class).untimed().keyBy(String.class, User::name)
        .process("pass", Long.class, User.class, (it, state, out) -> out.emit(it))
        .writeTo("out", Format.<User>rows().key("name").deletedIf(User::gone));
  }
}
J
start_postgres; build users Users; up 1; mkdir in
sql 'CREATE EXTENSION citext; CREATE TABLE users (name citext PRIMARY KEY, gone boolean)' || broken "no table"
for i in $(seq 200); do
  printf '{"name":"%s","gone":%s}\n' "Ann$i" false "ann$i" false "Ann$i" true $(printf "ann$i false %.0s" $(seq 20)) "Ann$i" true
done >in/a.jsonl
tasks=4; [ -z "${CONTROL:-}" ] || tasks=1
timeout 120 "$R" submit users.jar --name p --parallelism $tasks --in in=in --wait \
  --out "out=postgres://127.0.0.1:$PGPORT/postgres/users?user=postgres" >said 2>&1 || broken "$(<said)"
have=$(sql 'SELECT count(*) FROM users')
[ "$have" = 200 ] && right "the table has all 200 rows"
wrong "the table has $have of 200 rows"
