#!/usr/bin/env bash
# Records point to one thread-safe helper in a static field that is not final, whose synchronized method remembers its last question and answer. Both branches of a fork call it, and only fill its cache, as types.md allows.
# The fork copies the helper without its lock while another task is in it, so the second branch gets one question's key with another's answer, and publishes that.
# Right: every line has its own depot's name, and the audit is identical. With CONTROL=1, the parallelism is 1.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Depots.java <<'J'
package com.example;
import dev.reprise.api.*;
final class Directory {
  private int lastId = -1;
  private String lastName;
  synchronized String nameOf(int id) {
    if (id != lastId) { lastName = String.format("depot-%d", id); lastId = id; }
    return lastName;
  }
}
final class Services { static Directory DIRECTORY = new Directory(); }
public final class Depots implements PipelineDefinition {
  public record Scan(int from, int to) {}
  public record Enriched(Scan scan, Directory directory) {}
  public record Named(int id, String name) {}
  public void define(Pipeline p) {
    var scans = p.read("in", Scan.class).untimed().map(Enriched.class, it -> new Enriched(it, Services.DIRECTORY));
    scans.map(Named.class, it -> new Named(it.scan().from(), it.directory().nameOf(it.scan().from()))).writeTo("from");
    scans.map(Named.class, it -> new Named(it.scan().to(), it.directory().nameOf(it.scan().to()))).writeTo("to");
  }
}
J
build app Depots; up 1 --memory 128m; mkdir in
for f in 0 1 2 3; do awk -v s=$f 'BEGIN { srand(s); for (i = 0; i < 200000; i++) printf "{\"from\":%d,\"to\":%d}\n", rand() * 5, rand() * 5 }' >in/$f.jsonl; done
timeout 90 "$R" submit app.jar --name p --epoch 1s --parallelism "$([ -n "${CONTROL:-}" ] && echo 1 || echo 4)" --in in=in --out from=from --out to=to --wait >said 2>&1 || broken "$(<said)"
has_lines 800000 to || broken "lines are missing"
cat from/* to/* | grep -vE '^\{"id":([0-9]),"name":"depot-\1"\}$' >bad
[ -s bad ] || right "every line has its own depot's name"
wrong "$(wc -l <bad) lines have another depot's name, such as $(head -1 bad); audit: $("$R" audit p 2>&1 | tail -1)"
