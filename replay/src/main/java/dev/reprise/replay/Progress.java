package dev.reprise.replay;

/** Hears how far long work has come. It is called often, and from any thread. */
@FunctionalInterface
public interface Progress {
  Progress NONE = (what, doneBytes, totalBytes) -> {};

  void advanced(String what, long doneBytes, long totalBytes);

  /** For work that is measured in epochs, tasks or trials. */
  default void counted(String what, long done, long total) {}
}
