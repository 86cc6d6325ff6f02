package dev.reprise.kafka;

import dev.reprise.api.connect.Sink;
import dev.reprise.kafka.Intent.Progress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What Reprise's store knows of one lane's tries at one epoch. */
final class IntentLog {
  private final Sink.Output output;
  private final Sink.Part part;
  private final String lane;

  /** A topic that is deleted and made again is another place. */
  private final String place;

  private @Nullable Intent last;
  private boolean markerLost;

  /**
   * It starts empty, which is right for a producer that has had the lane since before the epoch.
   */
  IntentLog(Sink.Output output, String lane, Map<TopicPartition, Topics.Place> places) {
    var first = places.entrySet().iterator().next();
    this.output = output;
    this.lane = lane;
    part = output.parts().getFirst();
    place = lane + " " + first.getKey().topic() + " " + first.getValue().topicId();
  }

  /** Reads what earlier producers recorded. They must have been fenced. */
  void load() throws IOException {
    last = Intent.fromText(part.lastIntent(place), lane);
    markerLost = last != null && last.markerLost();
  }

  @Nullable Intent last() {
    return last;
  }

  /** See {@link Intent#markerLost}. */
  boolean markerLost() {
    return markerLost;
  }

  void loseMarker() {
    markerLost = true;
  }

  /** Makes the intent that follows the last, without recording it. */
  Intent next(Transactions producer, List<Progress> partitions) {
    return new Intent(
        output.epoch(),
        output.committed(),
        nextNumber(),
        producer.producerId,
        producer.producerEpoch,
        markerLost,
        partitions);
  }

  /** Throws if another producer has recorded one of that number. */
  void record(Intent intent) throws IOException {
    part.recordIntent(place, intent.number(), intent.toText());
    last = intent;
    markerLost = intent.markerLost();
  }

  /** Records what each partition holds, so that no later try needs Kafka to remember it. */
  void settle(Transactions producer, long[] held) throws IOException {
    record(next(producer, LongStream.of(held).mapToObj(Progress::settled).toList()));
  }

  /** Whether an operator has been asked what became of the last intent. */
  boolean wasAsked() throws IOException {
    return String.valueOf(nextNumber()).equals(part.lastIntent(questions()));
  }

  void noteAsked() throws IOException {
    part.recordIntent(questions(), nextNumber(), String.valueOf(nextNumber()));
  }

  private long nextNumber() {
    return last == null ? 1 : last.number() + 1;
  }

  private String questions() {
    return place + " questions";
  }
}
