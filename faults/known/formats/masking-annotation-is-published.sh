#!/bin/bash
# An output's field is hidden from Jackson by the project's own annotation, which bundles @JsonIgnore by way of @JacksonAnnotationsInside. Reprise neither obeys nor refuses it.
# CONTROL=1 puts @JsonIgnore on the field itself, which is refused.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Users.java <<'J'
package com.example;
import com.fasterxml.jackson.annotation.*;
import dev.reprise.api.*;
import java.lang.annotation.*;
public final class Users implements PipelineDefinition {
  @Retention(RetentionPolicy.RUNTIME) @JacksonAnnotationsInside @JsonIgnore public @interface Sensitive {}
  public record In(String name, String card) {}
  public record Out(String name, @Sensitive String card) {}
  public void define(Pipeline p) { p.read("in", In.class).untimed().map(Out.class, it -> new Out(it.name(), it.card())).writeTo("out"); }
  public static void main(String[] a) throws Exception { System.out.println(new com.fasterxml.jackson.databind.ObjectMapper().writeValueAsString(new Out("ann", "4111111111111111"))); }
}
J
build users Users "${CONTROL:+s/@Sensitive String/@JsonIgnore String/}"
jackson=$("$JDK/bin/java" -cp "users:$LIB" com.example.Users); echo "Jackson writes $jackson"; [ "$jackson" = '{"name":"ann"}' ] || broken "Jackson does not hide it"
mkdir in; echo '{"name":"ann","card":"4111111111111111"}' >in/a.jsonl; up 1
timeout 60 "$R" submit users.jar --name users --in in=in --out out=out --wait >said 2>&1; code=$?
grep -qs 4111 out/* && wrong "it was accepted, and published $(cat out/*)"
[ $code = 0 ] || grep -qE 'Sensitive|JsonIgnore' said || broken "$(<said)"
right "$(tail -1 said)"
