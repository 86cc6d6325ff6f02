package dev.reprise.runtime;

/** Unwinds a task whose deployment has closed, through the pipeline's code if need be. */
final class Stopped extends Error {
  private static final long serialVersionUID = 1;

  Stopped() {
    super("the attempt has ended", null, false, false);
  }
}
