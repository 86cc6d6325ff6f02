package dev.reprise.kafka;

import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic's {@link Sink.Marks}. Each is the metadata of an offset in the topic's first partition,
 * in a consumer group of its own, {@code PREFIX-mark-FAMILY-WRITER}. An upgrade may change the
 * prefix, so a family's marks are looked for under every prefix.
 */
record KafkaMarks(Topics topics, String prefix, TopicPartition partition) implements Sink.Marks {
  private static final Pattern FAMILY = Pattern.compile("\\{\"family\":\"([^\"]+)\"");

  @Override
  public List<String> read(String family) throws IOException {
    List<String> marks = new ArrayList<>();
    for (String group : topics.groups()) {
      OffsetAndMetadata mark =
          group.contains(infix(family)) ? topics.offsetsOf(group).get(partition) : null;
      if (mark != null && !mark.metadata().isEmpty()) { // Resetting an offset empties it.
        marks.add(mark.metadata());
      }
    }
    return marks;
  }

  @Override
  public List<String> ofEveryFamily() throws IOException {
    List<String> groups = topics.groups().stream().filter(it -> it.contains("-mark-")).toList();
    return topics.offsetsIn(partition, groups).stream()
        .map(OffsetAndMetadata::metadata)
        .filter(it -> it.startsWith("{\"family\":"))
        .toList();
  }

  /** What the names of the lanes start with, by which other families have written here. */
  List<String> lanesOutside(String family) throws IOException {
    List<String> starts = new ArrayList<>();
    for (String group : topics.groups()) {
      OffsetAndMetadata mark =
          group.contains("-mark-") && !group.contains(infix(family))
              ? topics.offsetsOf(group).get(partition)
              : null;
      Matcher its = FAMILY.matcher(mark == null ? "" : mark.metadata());
      if (its.lookingAt() && group.contains(infix(its.group(1)))) {
        starts.add(group.replace(infix(its.group(1)), "-") + "-");
      }
    }
    return starts;
  }

  @Override
  public void write(String family, String writer, String mark) throws IOException {
    topics.await(
        topics.setOffsets(
            prefix + infix(family) + writer, Map.of(partition, new OffsetAndMetadata(0, mark))));
  }

  private static String infix(String family) {
    return "-mark-" + family + "-";
  }
}
