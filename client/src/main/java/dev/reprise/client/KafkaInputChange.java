package dev.reprise.client;

import dev.reprise.connect.Servers;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A new URL for a Kafka input that keeps its partitions and its positions. */
record KafkaInputChange(String input, String was, String is) {
  private static final Pattern START = Pattern.compile("(?<=[?&])start=([^&]*)&?");

  /** Asks a node for the partitions at a URL. */
  interface Survey {
    List<Plan.Partition> partitions(String url) throws IOException;
  }

  /** Throws if the change would have no effect, or would lead to other topics than were planned. */
  void check(List<Plan.Partition> planned, Survey survey) throws IOException {
    if (!is.startsWith("kafka://")) {
      return;
    }
    if (START.matcher(is).find() && !start(is).equals(start(was))) {
      throw new IllegalArgumentException(
          "input '%s' carries on from its position, so start=%s would have no effect; leave it out. To read from there, give the input a new name and add --drop %s, or submit another pipeline"
              .formatted(input, start(is), input));
    }
    if (!Servers.place(was).equals(Servers.place(is))) {
      String plain = START.matcher(is).replaceAll("").replaceFirst("[?&]$", "");
      Set<String> ids = topicIds(planned);
      if (ids.isEmpty() || !topicIds(survey.partitions(plain)).containsAll(ids)) {
        throw new IllegalArgumentException(
            "input '%s' has its position in %s, and the topics' ids do not show %s to be the same. To start it afresh instead, give it a new name and add --drop %s"
                .formatted(input, Servers.place(was), Servers.place(is), input));
      }
    }
  }

  private static String start(String url) {
    Matcher option = START.matcher(url);
    return option.find() ? option.group(1) : "earliest";
  }

  /** A partition's note begins with its topic's id. */
  private static Set<String> topicIds(List<Plan.Partition> partitions) {
    return partitions.stream()
        .map(it -> Objects.requireNonNullElse(it.note(), "").split(" ", -1)[0])
        .filter(id -> !id.isEmpty())
        .collect(Collectors.toSet());
  }
}
