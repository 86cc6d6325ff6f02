#!/usr/bin/env bash
# A user's sink writes a file for each part, and skips one that is there. After a restore its output rightly stops, and is redirected to an empty place, as status advises.
# One answer of the new place is lost, after it has taken the first epoch. The sink skips the repeat, and that is taken for the sign of another history, for good.
# Right: the new place gets everything from the backup on. With CONTROL=1 no answer is lost. KIND=Sink uses a plain sink.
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
  public void define(Pipeline p) { p.read("in", Sale.class).untimed().writeTo("out"); }
  public String scheme() { return "blobs"; }
  public Sink sink(Address address) {
    Path home = Path.of(address.place());
    return (ParallelSink) shares -> {
      for (Sink.Part part : shares.parts()) {
        Path file = home.resolve(part.name());
        if (Files.exists(file)) continue;
        var text = new StringBuilder();
        part.readInto((id, message) -> text.append(new String(message.value())).append('\n'));
        Files.move(Files.writeString(Files.createTempFile(home, ".part", ""), text), file, StandardCopyOption.ATOMIC_MOVE);
      }
      if (Files.deleteIfExists(home.resolve(".fail-once"))) throw new IOException("the server's answer timed out");
    };
  }
}
J
mkdir -p app/META-INF/services in out new; echo com.example.Sales >app/META-INF/services/dev.reprise.api.connect.Connector
build app Sales "s/(ParallelSink)/(${KIND:-ParallelSink})/"; sell() { seq "$1" "$2" | sed 's/.*/{"id":&}/' >>in/a.jsonl; }
problem() { "$R" status p --json | jq -r '.problem // empty'; }
up 1 --memory 128m; sell 1 100
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out "out=blobs://$D/out" >said 2>&1 || broken "$(<said)"
within 60 has_lines 100 || broken "no output"
sleep 2; down; cp -a c/store backup
sell 101 150; up 1 --memory 128m; within 60 has_lines 150 || broken "no output after the backup"
down; rm -rf c/store; cp -a backup c/store
sell 151 200; up 1 --memory 128m
stopped() { problem | grep -q redirect; }
within 60 stopped || broken "the restore was not noticed"
[ -n "${CONTROL:-}" ] || touch new/.fail-once
"$R" upgrade p --out "out=blobs://$D/new" --redirect out >said 2>&1; cat said
within 30 has_lines 100 new || broken "the new place got nothing"
sell 201 300
within 25 has_lines 200 new && right "the new place has everything from the backup on"
down; up 1 --memory 128m
within 20 has_lines 200 new && wrong "the output stopped until the cluster was restarted"
wrong "the new place stays at $(cat new/* | wc -l) of 200 records, also after a restart: $(problem)"
