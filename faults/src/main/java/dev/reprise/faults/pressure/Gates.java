package dev.reprise.faults.pressure;

import java.util.Locale;

/** Prints a scenario's figures, and remembers whether any missed its limit. */
final class Gates {
  private final String name;
  private volatile boolean missed;

  Gates(String name) {
    this.name = name;
  }

  void expect(boolean met, String figure, Object... values) {
    if (!met) {
      missed = true;
    }
    say((met ? "ok: " : "MISSED: ") + figure, values);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void say(String text, Object... values) {
    System.out.println(name + ": " + String.format(Locale.ROOT, text, values));
  }

  boolean met() {
    return !missed;
  }
}
