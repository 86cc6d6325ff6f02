package dev.reprise.sql.compile.flow;

/** What a column says about its row's time. */
public enum TimeRole {
  /** It is the record's event time, which the watermark goes by. */
  EVENT_TIME,
  /** It came from PROCTIME(). */
  PROCESSING_TIME,
  WINDOW_START,
  WINDOW_END
}
