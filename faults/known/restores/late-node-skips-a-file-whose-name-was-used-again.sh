#!/usr/bin/env bash
# After a backup, a followed file arrives, is read and is deleted. The backup is restored, and the only node that remembers the file starts late. By then the restored
# pipeline has read two other files of that name, and forgotten the first, so it can't tell whether that was the same file, and goes on without it.
# Right: status names the file. With CONTROL=1, those two have another name.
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
has_read() { within 60 says " $1 input record" || broken "$1 records were not read"; }
down() { sleep 2; "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }

put first 1; up 1 --memory 64m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
has_read 1; down; cp -a c/store backup; up 1 --memory 64m
put skipped 2; has_read 2; down; rm in/skipped.jsonl
rm -rf c/store; mv backup c/store; mv c/node-0 late; up 1 --memory 64m
name=${CONTROL:+other-}skipped
put "$name" 33; has_read 2; rm "in/$name.jsonl"; sleep 3; put "$name" 444; has_read 3; sleep 3
mv late c/node-1; up 2 --memory 64m
within 20 says skipped.jsonl && right "status names the file"
wrong "skipped.jsonl was skipped without a word"
