#!/usr/bin/env bash
# A function has the JDK call System.exit.
# Right: its task fails, and the node lives. With CONTROL=1 it calls it directly.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
cat >Exits.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Exits implements PipelineDefinition {
  static long exit(long n) {
    try { new java.beans.Statement(System.class, "exit", new Object[] {1}).execute(); } catch (Exception e) { throw new IllegalStateException(e); }
    return n;
  }
  public void define(Pipeline p) { p.read("in", Long.class).untimed().map(Long.class, Exits::exit).writeTo("out"); }
}
J
build exits Exits "$(pick '' 's/^    try .*/    System.exit(1);/')"; up 1; mkdir in
start exits.jar --in 'in=in?follow=true' --out out=out; echo 1 | put in/a.jsonl
ended() { ! grep -qsaF "$D" "/proc/$(<c/node-0/pid)/cmdline"; }
decided() { ended || problem | grep -q 'exit('; }
within 90 decided || broken "nothing happened"
sleep 25; ended && wrong "the node has ended"
right "$(problem | cut -c1-100)"
