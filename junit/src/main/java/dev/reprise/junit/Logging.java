package dev.reprise.junit;

/** The engine's libraries log through SLF4J, which would warn a project that has no logger. */
final class Logging {
  private Logging() {}

  static void quiet() {
    System.getProperties().putIfAbsent("slf4j.internal.verbosity", "ERROR");
  }
}
