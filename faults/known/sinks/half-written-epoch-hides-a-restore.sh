#!/usr/bin/env bash
# A user's ParallelSink skips parts that it has, keeps its newest whole epoch with the time in `published`, and checks that before it skips or writes.
# The node dies between an epoch's shares and `published`, and the store is put back from just before that epoch, whose parts' names are used again for more records.
# The sink's first call after that fails before it has done anything. It gets no notes, since it checks times, so its skip in the repeat is excused.
# Right: the output stops, or nothing is lost. With CONTROL=1 no call fails.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
down() { "$R" cluster down --dir "$D/c" >/dev/null; }
cat >Sales.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.api.connect.*;
import java.io.IOException;
import java.nio.file.*;
public final class Sales implements PipelineDefinition, Connector {
  public record Sale(long id) {}
  public void define(Pipeline p) {
    p.read("in", Sale.class).untimed().keyBy(it -> "k" + it.id()).process("pass", Long.class, Sale.class, (sale, state, out) -> out.emit(sale)).writeTo("out");
  }
  public String scheme() { return "blobs"; }
  public Sink sink(Address address) {
    Path home = Path.of(address.place());
    Path newest = home.resolve("newest");
    return new ParallelSink() {
      long checked(Output output) throws IOException {
        if (!Files.exists(newest)) return 0;
        String[] noted = Files.readString(newest).split(" ");
        output.commits().check(Long.parseLong(noted[0]), java.time.Instant.parse(noted[1]));
        return Long.parseLong(noted[0]);
      }
      public boolean has(Output output) throws IOException { return checked(output) >= output.epoch(); }
      public void publishShares(Output shares) throws IOException {
        if (Files.deleteIfExists(home.resolve("fail-once"))) throw new IOException("connect timed out");
        checked(shares);
        for (Part part : shares.parts()) {
          Path file = home.resolve("out/" + part.name());
          if (Files.exists(file)) continue;
          var text = new StringBuilder();
          part.readInto((id, message) -> text.append(new String(message.value())).append('\n'));
          Files.move(Files.writeString(Files.createTempFile(home, ".part", ""), text), file, StandardCopyOption.ATOMIC_MOVE);
        }
      }
      public void published(Output output) throws IOException {
        while (Files.exists(home.resolve("slow"))) java.util.concurrent.locks.LockSupport.parkNanos(50_000_000); // Only to let the script aim its kill.
        Files.writeString(newest, output.epoch() + " " + output.committed());
      }
    };
  }
}
J
mkdir -p app/META-INF/services in out; echo com.example.Sales >app/META-INF/services/dev.reprise.api.connect.Connector
build app Sales; sell() { seq "$1" "$2" | sed 's/.*/{"id":&}/' >>in/a.jsonl; }
problem() { "$R" status p --json | jq -r '.problem // empty'; }
up 1 --memory 128m; sell 1 100
"$R" submit app.jar --name p --epoch 1s --parallelism 4 --in 'in=in?follow=true' --out "out=blobs://$D" >said 2>&1 || broken "$(<said)"
within 60 has_lines 100 || broken "no output"
sleep 2; down; cp -a c/store backup
sell 101 150; touch slow; up 1 --memory 128m; within 60 has_lines 150 || broken "no output after the backup"
sleep 1; kill -9 "$(<c/node-0/pid)"; down; rm -rf slow c/store; cp -a backup c/store
sell 151 200; [ -n "${CONTROL:-}" ] || touch fail-once
up 1 --memory 128m
sleep 10; sell 201 300
within 30 grep -rqs '"id":300' out
grep -h -o "passed over epoch [0-9]*" node-0.log | head -1
sleep 2; ls out
problem | grep -q redirect && right "the output stops, and status says why"
has=$(cat out/* | sort -u | wc -l)
((has == 300)) && right "nothing is lost"
wrong "the sink has $has of 300 records, and status has the problem: '$(problem)'"
