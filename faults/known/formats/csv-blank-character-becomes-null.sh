#!/bin/bash
# A pipeline copies CSV that has a Character, such as a database's CHAR(1) flag. A space in that cell, even in quotes, becomes null. For a `char` it is a bad record, though Reprise writes such rows itself.
# CONTROL=1 has a letter there.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Row(long id, java.util.Optional<Character> flag) {}
  public void define(Pipeline p) { p.read("in", Row.class, Format.csv()).untimed().writeTo("out"); }
}
J
build copy Copy; flag=' '; [ "$CONTROL" ] && flag=N
mkdir in; printf 'id,flag\n1,"%s"\n' "$flag" >in/a.csv; up 1
timeout 60 "$R" submit copy.jar --name copy --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
[ "$(cat out/*)" = '{"id":1,"flag":"'"$flag"'"}' ] && right "$(cat out/*)"
wrong "the cell \"$flag\" was read as $(cat out/*)"
