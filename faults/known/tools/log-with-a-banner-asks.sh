#!/usr/bin/env bash
# Every log starts with the same banner, and one has nothing else. The next log should be read. With CONTROL=1 its banner differs.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", String.class, Format.text()).untimed().writeTo("out"); }
}
JAVA
build copy Copy; mkdir in; echo '# the log of the shop' >in/a.log; up 1 --memory 128m
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >/dev/null && within 60 has_lines 1 || broken "no output"
printf '# the log of the shop%s\nan order\n' "${CONTROL:+, again}" >b.log; mv b.log in/
asks() { "$R" status p | grep 'reprise answer' >said; }
settled() { has_lines 3 || asks; }
within 60 settled || broken "it neither reads nor asks"
has_lines 3 && right "the second log is read"
wrong "$(<said)"
