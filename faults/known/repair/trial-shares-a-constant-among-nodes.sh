#!/usr/bin/env bash
# A lookup's client sets another default zone on each of two like nodes, and a constant then keeps it.
# Right: `try` of unchanged code is identical, as the audit is. But like nodes share their classes in a trial.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Zones.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.util.TimeZone;
public final class Zones implements PipelineDefinition {
  static final class Days { static final java.time.ZoneId ZONE = java.time.ZoneId.systemDefault(); }
  public void define(Pipeline p) {
    var client = p.lookup("site", String.class, String.class).calling(key -> {
      TimeZone.setDefault(TimeZone.getTimeZone(System.getenv("SITE_ZONE")));
      return key;
    });
    p.read("in", String.class, Format.text()).untimed().keyBy(String.class, it -> it)
        .process("zoned", Long.class, String.class, (it, state, out) -> out.emit(client.get(it) + Days.ZONE)).writeTo("out");
  }
}
JAVA
build zones Zones; mkdir in; seq 50 >in/a.txt
SITE_ZONE=Asia/Tokyo up 1 --memory 128m; SITE_ZONE=America/Lima up 2
"$R" submit zones.jar --name p --parallelism 2 --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
grep -q Tokyo out/* && grep -q Lima out/* || broken "one node ran every task"
within 30 "$R" audit p >said 2>&1 || broken "$(<said)"
"$R" try p --from-epoch 1 >said 2>&1
case $? in 0) right "unchanged code is identical" ;; 1) wrong "$(grep 'This changes' said)" ;; *) broken "$(<said)" ;; esac
