#!/usr/bin/env bash
# `define` sets the default zone if a parameter names one. Production had none. One kept test tries Tokyo, and the next replays production's parameters.
# Right: the second matches production. CONTROL=1 leaves the first test out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
KIT=$ROOT/junit/target/reprise-junit.jar; [ -f "$KIT" ] || broken "the test kit is not built"
cat >App.java <<'J'
package com.example;
import dev.reprise.api.*; import java.time.*; import java.util.*;
public final class App implements PipelineDefinition {
  public record Seen(long id, String zone) {}
  public void define(Pipeline p) {
    String zone = p.parameter("zone", "");
    if (!zone.isEmpty()) TimeZone.setDefault(TimeZone.getTimeZone(zone));
    p.read("in", Long.class).untimed().map(Seen.class, it -> new Seen(it, ZoneId.systemDefault().getId())).writeTo("out");
  }
}
J
cat >Tests.java <<'J'
import com.example.App; import dev.reprise.junit.*; import java.nio.file.*;
class Tests {
  public static void main(String[] args) {
    if (args.length == 0) Incident.file(Path.of("it.bundle")).set("zone", "Asia/Tokyo").replay(App.class);
    System.out.println(Incident.file(Path.of("it.bundle")).replay(App.class).outputs("out", App.Seen.class));
  }
}
J
build p App; mkdir in; echo 1 >in/a.jsonl; export TZ=UTC; up 1 --memory 64m
timeout 60 "$R" submit p.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
id=$("$R" find p --field id=1 --json 2>said | jq -r .id) && "$R" fetch p --chain "$id" -o it.bundle >said 2>&1 || broken "$(<said)"
got=$("$JDK/bin/java" -cp "p.jar:$KIT:$LIB" Tests.java ${CONTROL:-} 2>said) || broken "$(<said)"
[[ $got == *UTC* ]] && right "the second test has $got"
wrong "production published $(cat out/*), but the second test has $got"
