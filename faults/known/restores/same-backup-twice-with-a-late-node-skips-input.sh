#!/usr/bin/env bash
# After a backup, a followed file is read and deleted. The backup is restored, and the pipeline rightly stops. The same backup is restored again, and the node that remembers
# the file joins late. It has told a restored store once, so it says nothing, and the file's records are lost without a word.
# Right (storage.md: "If that node starts late, the pipeline stops when it joins"): status names the file. With CONTROL=1, the backup is restored only once.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", Long.class).untimed().filter(n -> n == 0).writeTo("out"); }
}
J
build app Copy; mkdir in
put() { echo "$2" >in/.x; mv in/.x "in/$1.jsonl"; }
says() { "$R" status p 2>&1 | grep -q "$1"; }
has_read() { within 60 says " $1 input record" || broken "$1 records were not read: $("$R" status p)"; }
down() { sleep 2; "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
restore() { rm -rf c/store; cp -a backup c/store; }

put first 1; up 1 --memory 64m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
has_read 1; down; cp -a c/store backup; up 1 --memory 64m
put skipped 2; has_read 2; down; rm in/skipped.jsonl
if [ -z "${CONTROL:-}" ]; then
  restore; up 1 --memory 64m; within 40 says skipped.jsonl || broken "the first restore did not stop"; down
fi
restore; mv c/node-0 late; up 1 --memory 64m
put later 3; has_read 2
mv late c/node-1; up 2 --memory 64m
within 20 says skipped.jsonl && right "status names the file"
wrong "skipped.jsonl was skipped without a word: $("$R" status p | head -3)"
