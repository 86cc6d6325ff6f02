#!/usr/bin/env bash
# A pipeline keeps up with a quiet input for 80 s. Its leader is killed just as a backlog of records arrives, whose times are from before the quiet.
# Right: it is behind by no more than the time since it last kept up. CONTROL=1 kills no leader.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Slow.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Slow implements PipelineDefinition {
  public record Item(long id, String key, long ts) {}
  public void define(Pipeline p) {
    p.read("in", Item.class).eventTime(Item::ts, java.time.Duration.ZERO).keyBy(Item::key)
        .process("count", Long.class, Long.class, (item, state, out) -> { java.util.concurrent.locks.LockSupport.parkNanos(1_000_000); state.set(item.id()); out.emit(item.id()); }).writeTo("out");
  }
}
J
build slow Slow; up 2 --memory 128M; mkdir in; touch in/a.jsonl
must submit slow.jar --name p --parallelism 1 --epoch 2s --in "in=in?follow=true" --out out=out
for i in {1..75}; do ts=$(date +%s%3N); echo "{\"id\":$i,\"key\":\"k\",\"ts\":$ts}" >>in/a.jsonl; sleep 0.2; done
sleep 80; must status p --json
[ -n "${CONTROL:-}" ] || kill -9 "$(<"$(dirname "$(grep -lxF "$(jq -r .leader last.log)" c/node-*/address)")/pid")"
began=$SECONDS
seq 200000 | awk -v ts="$ts" '{printf "{\"id\":%d,\"key\":\"k%d\",\"ts\":%.0f}\n", $1, $1 % 97, ts + int($1 / 1000)}' >>in/a.jsonl
behind() { "$R" status p >last.log && grep -q '^  behind.* by ' last.log; }
within 45 behind || broken "it was never behind"
must status p --json; by=$(jq '.behind.byMillis / 1000 | floor' last.log); since=$((SECONDS - began))
((by <= since + 10)) && right "behind by $by s, $since s after it last kept up"
wrong "behind by $by s, only $since s after it last kept up"
