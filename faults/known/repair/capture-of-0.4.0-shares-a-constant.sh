#!/usr/bin/env bash
# Under release 0.4.0, a lookup's client sets another default zone on each of two like nodes, and a constant then keeps it.
# Right: `try` of unchanged code is identical. But those logs name no node, so like nodes share their classes.
# Marks: release-0.4.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
[ -x "${REPRISE_040:-}" ] || broken "REPRISE_040 must be the command of release 0.4.0"
NEW=$R; R=$REPRISE_040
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
listed() { "$R" audit p >said 2>&1; [ $? -le 1 ]; }
within 30 listed || broken "$(<said)"
"$NEW" try p --from-epoch 1 >said 2>&1
case $? in 0) right "unchanged code is identical" ;; 1) wrong "$(grep 'This changes' said)" ;; *) broken "$(<said)" ;; esac
