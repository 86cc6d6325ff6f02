#!/usr/bin/env bash
# A daily CSV file has one name, is renamed into place whole, and is deleted once read. One day's has the header and first row of the day before, and is shorter.
# It is taken for half of a copy, so it waits, and `status` names it. Once it is deleted, nothing says that it was never read.
# Right: the row W is output. With CONTROL=1 the file is the longer one.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Stock.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Stock implements PipelineDefinition {
  public record Row(String sku) {}
  public void define(Pipeline p) { p.read("in", Row.class, Format.csv()).untimed().writeTo("out"); }
}
J
build app Stock; mkdir in; up 1 --memory 64m
"$R" submit app.jar --name p --parallelism 1 --epoch 1s --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
has() { grep -qs "\"$1\"" out/*; }
day() { printf '%s\n' sku "$@" >in/.new; mv in/.new in/sold-out.csv; within "$WAIT" has "${@: -1}"; local read=$?; "$R" status p | grep 'not read'; rm in/sold-out.csv; sleep 3; return $read; }
same=OPENING
WAIT=60; day $same X Y Z || broken "no output"
WAIT=10; day $same ${CONTROL:+T U V} W && right "it was read"
day F || broken "the last file was not read"
"$R" status p
wrong "the row W was never output"
