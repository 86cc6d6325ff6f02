package dev.reprise.kafka;

import dev.reprise.api.connect.Source.Cursor;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Which log a cursor's offset belongs to.
 *
 * @param topicId empty in a partition that was found but not yet opened
 * @param leaderEpoch negative if it is not known
 * @param exact whether that is the epoch of the batch before the offset. Otherwise it is only one
 *     that had not ended before the offset
 */
record CursorNote(String topicId, int leaderEpoch, boolean exact) {
  static CursorNote of(Cursor cursor) {
    String[] words = SkippedOffsets.IN_NOTE.matcher(cursor.note()).replaceFirst("").split(" ", -1);
    return new CursorNote(
        words[0],
        words.length > 1 ? Integer.parseInt(words[1]) : RecordBatch.NO_PARTITION_LEADER_EPOCH,
        words.length == 2);
  }

  Cursor at(long offset) {
    return new Cursor(
        offset,
        leaderEpoch < 0 ? topicId : topicId + " " + leaderEpoch + (exact ? "" : " at-most"));
  }
}
