#!/usr/bin/env bash
# A record has a CharSequence that holds a StringBuilder. One branch of a fork appends to it, and the other writes the record.
# Right: builders are copied, so "a later branch gets a copy of whatever an earlier one changed" (docs/types.md).
# A CharSequence is stored as a String, so the record is taken for one that can't change. CONTROL=1 declares the field as a StringBuilder.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Notes.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Notes implements PipelineDefinition {
  public record Line(String text) {}
  public record Note(CharSequence text) {}
  public void define(Pipeline p) {
    Flow<Note> notes = p.read("in", Line.class).untimed().map(Note.class, line -> new Note(new StringBuilder(line.text())));
    notes.map(Line.class, note -> new Line(((StringBuilder) note.text()).append(" (internal)").toString())).writeTo("inside");
    notes.map(Line.class, note -> new Line(note.text().toString())).writeTo("out");
  }
}
JAVA
build app Notes "$([ "${CONTROL:-0}" = 1 ] && echo s/CharSequence/StringBuilder/)"; mkdir in; up 1
echo '{"text":"hello"}' >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out inside=inside --out out=out --wait >said 2>&1 || broken "$(<said)"
grep -q internal inside/* && has_lines 1 || broken "no output"
grep -q internal out/* && wrong "the second branch has the first one's change: $(cat out/*)"
right "the second branch has the text as it came"
