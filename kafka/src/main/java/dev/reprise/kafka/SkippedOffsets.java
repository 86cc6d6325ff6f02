package dev.reprise.kafka;

import dev.reprise.api.connect.Source.Cursor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first and the last offset of a partition that were given up, as Kafka had lost them. They end
 * the cursor's note, so that {@code status} names them through every restart.
 */
record SkippedOffsets(long first, long last) {
  static final Pattern IN_NOTE = Pattern.compile(" skipped=(\\d+)-(\\d+)$");

  static @Nullable SkippedOffsets of(Cursor cursor) {
    Matcher found = IN_NOTE.matcher(cursor.note());
    return found.find()
        ? new SkippedOffsets(Long.parseLong(found.group(1)), Long.parseLong(found.group(2)))
        : null;
  }

  SkippedOffsets and(SkippedOffsets other) {
    return new SkippedOffsets(Math.min(first, other.first), Math.max(last, other.last));
  }

  /** Release 0.7.0 takes a note's second word for a leader's epoch, and passes over the rest. */
  Cursor addTo(Cursor cursor) {
    String note = cursor.note().contains(" ") ? cursor.note() : cursor.note() + " -1 at-most";
    return new Cursor(cursor.offset(), note + " skipped=" + first + "-" + last);
  }
}
