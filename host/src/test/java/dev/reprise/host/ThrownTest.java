package dev.reprise.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrownTest {
  @Test
  void aCrashNamesItsRootCauseAndItsLineOfThePipeline() {
    var root = new NumberFormatException("x");
    root.setStackTrace(
        new StackTraceElement[] {
          new StackTraceElement(null, "java.base", null, "java.lang.Long", "parse", "Long.java", 1),
          new StackTraceElement("app", null, null, "dev.reprise.Shim", "call", "Shim.java", 2),
          new StackTraceElement("com.example.Cards", "amount", "Cards.java", 7)
        });

    assertThat(Thrown.explain(new IllegalStateException("no amount", root)).lines())
        .containsExactly(
            "java.lang.IllegalStateException: no amount",
            "caused by java.lang.NumberFormatException: x",
            "at com.example.Cards.amount(Cards.java:7)");
  }

  @Test
  void aFailureOutsideThePipelinesCodeIsOnlyDescribed() {
    var thrown = new IllegalStateException("a bad line");
    assertThat(Thrown.explain(thrown)).isEqualTo(Thrown.describe(thrown));
  }
}
