package dev.reprise.connect.source;

/**
 * A followed file that has gone with lines that can still be read. It keeps its name until they
 * have been, and is then judged as if its reader had been quicker.
 */
final class LeavingLog {
  final Remains remains;

  /** Whether its reader has come to its end. */
  boolean isRead;

  /** Whether a listing has had no file under its name. */
  boolean nameWasFree;

  LeavingLog(Remains remains) {
    this.remains = remains;
  }
}
