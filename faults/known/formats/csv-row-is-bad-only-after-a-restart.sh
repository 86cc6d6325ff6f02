#!/bin/bash
# A CSV file has a Latin-1 pound sign in a column that the pipeline ignores. Its rows are records until the pipeline restarts, and dead letters from then on.
# CONTROL=1 writes the sign in UTF-8.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Sales.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Sales implements PipelineDefinition {
  public record Sale(long id, long cents) {}
  public void define(Pipeline p) { p.read("in", Sale.class, Format.csv()).deadLettersTo("bad").untimed().writeTo("out"); }
}
J
build sales Sales; mkdir in; up 1
sign='\xa3'; [ "$CONTROL" ] && sign='\xc2\xa3'
rows() { for i in $(seq "$1" "$2"); do printf "%d,$sign,%d\n" "$i" "$i"; done >>in/sales.csv; }
count() { cat "$@" 2>/dev/null | wc -l; }
seen() { [ "$(count out/* bad/*)" -ge "$1" ]; }
echo id,currency,cents >in/sales.csv; rows 1 100
"$R" submit sales.jar --name sales --in 'in=in?follow=true' --out out=out --out bad=bad --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
within 40 seen 100 || broken "no output"
rows 101 200; within 40 seen 200 || broken "no output"
echo "before the restart: $(count out/*) records, $(count bad/*) dead letters"
before=$(count bad/*); sleep 3
"$R" audit sales >audit.txt 2>&1; audit=$?; echo "audit exits with $audit:"; head -12 audit.txt
kill -9 "$(<c/node-0/pid)"; sleep 1; up 1
rows 201 300; within 90 seen 300 || broken "no output after the restart"
echo "after it: $(count out/*) records, $(count bad/*) dead letters"; cat bad/* 2>/dev/null | head -1
case "$before $(count bad/*) $audit" in
  "0 0 0" | "200 300 0") right "all rows are treated alike, and the captures replay" ;;
  *) wrong "equal rows are records before a restart and dead letters after it, or the captures do not replay" ;;
esac
