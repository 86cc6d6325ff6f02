#!/usr/bin/env bash
# A pipeline publishes only to a sink of its own. After a backup, a followed file arrives, is read and committed, and is deleted. The backup is restored, and the
# output redirected as status says. The node's disk has gone too, so nothing remembers the file. The new place lacks its records, and the command can only warn that some may be missing.
# Right: the new place has them, or the redirect names the file. With CONTROL=1, the file is kept.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Table.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.api.connect.*;
import java.nio.file.*;
import java.util.*;
public final class Table implements PipelineDefinition, Connector {
  public record Sale(long id) {}
  public void define(Pipeline p) { p.read("sales", Sale.class).untimed().writeTo("out"); }
  public String scheme() { return "table"; }
  public Sink sink(Address address) {
    return output -> {
      Path folder = Path.of(address.place()), newest = folder.resolve(".newest");
      if (Files.exists(newest)) {
        String[] had = Files.readString(newest).split(" ");
        output.commits().check(Long.parseLong(had[0]), java.time.Instant.parse(had[1]));
      }
      List<String> lines = new ArrayList<>();
      for (Sink.Part part : output.parts()) part.readInto((id, message) -> lines.add(new String(message.value())));
      Files.write(folder.resolve("epoch-" + output.epoch()), lines);
      Files.writeString(newest, output.epoch() + " " + output.committed());
    };
  }
}
J
mkdir -p app/META-INF/services in out; echo com.example.Table >app/META-INF/services/dev.reprise.api.connect.Connector
build app Table
sell() { echo "{\"id\":$1}" >in/_new && mv in/_new "in/$1.jsonl"; }
down() { sleep 2; "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
sell 1; up 1 --memory 128m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'sales=in?follow=true' --out "out=table://$D/out" >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 1 || broken "no output"
down; cp -a c/store backup; up 1 --memory 128m
sell 2; within 30 has_lines 2 || broken "the second file was not read"
down; [ -n "${CONTROL:-}" ] || rm in/2.jsonl
sell 3; rm -rf c/store c/node-*; mv backup c/store; up 1 --memory 128m
noticed() { "$R" status p | grep -q backup; }; within 30 noticed || broken "the restore was not noticed"
"$R" upgrade p --out out=again --redirect out >said 2>&1
grep -q 2.jsonl said && right "$(<said)"
has() { grep -qs "\"id\":$1" again/*.jsonl; }
within 30 has 3 || broken "the redirect did not work: $(<said)"
within 5 has 2 && right "the new place has every record since the backup"
wrong "expected record 2 in the new place, or its file's name; got neither"
