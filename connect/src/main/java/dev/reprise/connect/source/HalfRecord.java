package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Status;

/** Names a partition whose file has long ended inside a record. */
final class HalfRecord {
  /** How long the file may end inside a quote, or inside any record, before it is named. */
  private static final long OPEN_QUOTE_NANOS = 5_000_000_000L;

  private static final long HALF_RECORD_NANOS = 60_000_000_000L;

  private final String partition;

  /** When the file last gave a record, or had no part of one left. */
  long wholeAt = System.nanoTime();

  HalfRecord(String partition) {
    this.partition = partition;
  }

  /** Rows that wait behind an open quote are a backlog, so their file must not become idle. */
  Status note(FileReader file, Status status, long now) {
    boolean half = status == Status.CAUGHT_UP && file.lengthSeen > file.read.offset();
    wholeAt = half ? wholeAt : now;
    if (now - wholeAt < (file.inQuote ? OPEN_QUOTE_NANOS : HALF_RECORD_NANOS)) {
      file.source.holdUps.remove(partition);
    } else {
      String what =
          file.inQuote
              ? "has a quote in line %d that is not closed, and the rows after it wait. Close it,"
                  + " or after 16 MiB that line is a bad record"
              : "ends in the middle of record %d, which is read once it is whole. A line needs its"
                  + " line feed";
      file.source.holdUps.put(
          partition,
          file.name + " in " + file.folder.url() + " " + what.formatted(file.linesRead + 1));
    }
    return half && file.inQuote ? Status.WAITING : status;
  }
}
