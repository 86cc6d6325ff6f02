package dev.reprise.cli.terminal;

/** Exit codes. Verdicts bring their own: 0 identical, 1 diverged, 3 cannot verify. */
public final class Exit {
  public static final int OK = 0;
  public static final int NOT_FOUND = 1;
  public static final int DIFFERS = 1;
  public static final int USAGE = 2;
  public static final int CANNOT_VERIFY = 3;
  public static final int FAILED = 4;

  /** As for SIGPIPE, when output goes to the likes of {@code head}. */
  static final int READER_GONE = 141;

  private Exit() {}
}
