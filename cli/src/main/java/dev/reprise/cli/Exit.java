package dev.reprise.cli;

/** Exit codes. Verdicts bring their own: 0 identical, 1 diverged, 3 cannot verify. */
final class Exit {
  static final int OK = 0;
  static final int NOT_FOUND = 1;
  static final int USAGE = 2;
  static final int CANNOT_VERIFY = 3;
  static final int FAILED = 4;

  /** As for SIGPIPE, when output goes to the likes of {@code head}. */
  static final int READER_GONE = 141;

  private Exit() {}
}
