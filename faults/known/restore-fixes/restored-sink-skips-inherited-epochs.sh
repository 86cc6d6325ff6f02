#!/usr/bin/env bash
# A user's sink skips the epochs that it has, and checks nothing. The store is restored while the sink's database is still down, and the node is restarted once it is back.
# The new leader did not commit the waiting epochs, so it lets the sink skip them all, and calls them published. It stops only at a later epoch, if at all.
# Right: every record arrives, at the latest after the redirect that status advises. With CONTROL=1 the node is not restarted.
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
      Path folder = Path.of(address.place()), newest = folder.resolve("." + output.publisher());
      if (Files.exists(folder.resolve(".down"))) throw new java.io.IOException("the database is down");
      if (Files.exists(newest) && Long.parseLong(Files.readString(newest)) >= output.epoch()) return;
      List<String> lines = new ArrayList<>();
      for (Sink.Part part : output.parts()) part.readInto((id, message) -> lines.add(new String(message.value())));
      Files.write(folder.resolve("epoch-" + output.epoch()), lines);
      Files.writeString(newest, "" + output.epoch());
    };
  }
}
J
mkdir -p app/META-INF/services in out; echo com.example.Table >app/META-INF/services/dev.reprise.api.connect.Connector
build app Table
N=0; sell() { echo '{"id":'$((++N))'}' >>in/a.jsonl; }
down() { "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
run() { "$R" "$@" >said 2>&1 || broken "$1: $(<said)"; }
got() { cat out/* first/* 2>/dev/null | sort -u | wc -l; }; all() { [ "$(got)" = $N ]; }
sell; up 1 --memory 256m
run submit app.jar --name p --epoch 1s --parallelism 1 --in 'sales=in?follow=true' --out "out=table://$D/out"
within 30 all || broken "no output"
down; cp -a c/store backup; up 1 --memory 256m
for _ in $(seq 5); do sell; sleep 1; done; within 30 all || broken "no output after the backup"
down; rm -rf c/store; mv backup c/store
for _ in $(seq 50); do sell; done
touch out/.down; up 1 --memory 256m
tried() { "$R" status p | grep -q 'database is down'; }; within 30 tried || broken "the sink was not called"
[ "${CONTROL:-}" ] || down; rm out/.down; [ "${CONTROL:-}" ] || up 1 --memory 256m
sleep 8; sell; sleep 3
"$R" status p | grep -q backup && run upgrade p --out out=first --redirect out
within 5 all && right "every record arrived"
wrong "expected $N records; got $(got), and: $("$R" status p | grep -E '^p:|epochs|problem' | tr -s ' \n' ' ')"
