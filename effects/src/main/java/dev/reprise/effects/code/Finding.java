package dev.reprise.effects.code;

/**
 * A place in a pipeline's code that may not replay.
 *
 * @param line 0 if the class was compiled without line numbers
 */
public record Finding(
    String className, String file, int line, Hazard hazard, String what, String remedy) {
  @Override
  public String toString() {
    return "%s(%s:%s): %s: %s; %s".formatted(className, file, line, hazard, what, remedy);
  }
}
