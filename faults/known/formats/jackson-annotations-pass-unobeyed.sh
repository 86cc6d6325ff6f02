#!/bin/bash
# Four of Jackson's annotations that hide, rename or move a field are neither obeyed nor refused. Each pipeline's output is compared with what Jackson makes of the same line.
# CONTROL=1 leaves the annotations out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  // ignored: the input may not set `admin`.
  public static final class Signup { public String name; /*<*/@JsonIgnore/*>*/ public boolean admin; }
  public record Account(String name, boolean admin) {}
  // naming, unwrapped, typed: the output's names.
  /*<*/@JsonNaming(PropertyNamingStrategies.UpperCamelCaseStrategy.class)/*>*/ public record Named(String name) {}
  public record Flat(/*<*/@JsonUnwrapped/*>*/ Account account) {}
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) public sealed interface Event permits Joined {}
  /*<*/@JsonTypeName("user.joined")/*>*/ public record Joined(String name) implements Event {}
  public void define(Pipeline p) {
    switch (p.parameter("case")) {
      case "ignored" -> p.read("in", Signup.class).untimed().map(Account.class, it -> new Account(it.name, it.admin)).writeTo("out");
      case "naming" -> p.read("in", Account.class).untimed().map(Named.class, it -> new Named(it.name())).writeTo("out");
      case "unwrapped" -> p.read("in", Account.class).untimed().map(Flat.class, Flat::new).writeTo("out");
      default -> p.read("in", Account.class).untimed().map(Event.class, it -> new Joined(it.name())).writeTo("out");
    }
  }
  public static void main(String[] a) throws Exception {
    var json = new ObjectMapper(); Signup signup = json.readValue(a[1], Signup.class); Account account = json.readValue(a[1], Account.class);
    System.out.println(json.writeValueAsString(switch (a[0]) {
      case "ignored" -> new Account(signup.name, signup.admin); case "naming" -> new Named(account.name()); case "unwrapped" -> new Flat(account); default -> new Joined(account.name()); }));
  }
}
J
build copy Copy "${CONTROL:+s|/\*<\*/[^/]*/\*>\*/||}"
line='{"name":"ann","admin":true}'; mkdir in; echo "$line" >in/a.jsonl; up 1; bad=0
for each in ignored naming unwrapped typed; do
  jackson=$("$JDK/bin/java" -cp "copy:$LIB" com.example.Copy $each "$line") || broken "Jackson failed"
  if timeout 60 "$R" submit copy.jar --name $each --set case=$each --in in=in --out out=$each --wait >said 2>&1; then
    echo "$each: Jackson $jackson, Reprise $(cat $each/*)"; [ "$jackson" = "$(cat $each/*)" ] || bad=$((bad + 1))
  else grep -q '@Json' said || broken "$(<said)"; echo "$each: refused"; fi
done
((bad == 0)) && right "each was obeyed or refused"
wrong "$bad annotations were neither obeyed nor refused"
