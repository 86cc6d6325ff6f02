package dev.reprise.kafka;

import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an upgrade may change in a Kafka input's URL. */
final class KafkaInputRules implements InputRules {
  private static final Pattern START = Pattern.compile("(?<=[?&])start=([^&]*)&?");

  /** Any broker leads to a topic, whose id is in each position. */
  @Override
  public String identity(String url) {
    return InputRules.super.identity(url.replaceFirst("://[^/]*", "://"));
  }

  /** A fork must not give its offsets to its parent's consumer group, so it has its own. */
  @Override
  public String inherited(String url, boolean byAFork) {
    return byAFork ? url.replaceAll("(?<=[?&])group=[^&]*&?", "").replaceFirst("[?&]$", "") : url;
  }

  /** Throws if the change would have no effect, or would lead to other topics than were planned. */
  @Override
  public void checkChange(
      String input, String was, String is, List<Source.Partition> planned, Survey survey)
      throws IOException {
    if (START.matcher(is).find() && !start(is).equals(start(was)) && !endsSkipping(was, is)) {
      throw new IllegalArgumentException(
          "input '%s' carries on from its position, so start=%s would have no effect; leave it out. To read from there, give the input a new name and add --drop %s, or submit another pipeline"
              .formatted(input, start(is), input));
    }
    if (!place(was).equals(place(is))) {
      String plain = START.matcher(is).replaceAll("").replaceFirst("[?&]$", "");
      Set<String> ids = topicIds(planned);
      if (ids.isEmpty() || !topicIds(survey.plan(plain)).containsAll(ids)) {
        throw new IllegalArgumentException(
            "input '%s' has its position in %s, and the topics' ids do not show %s to be the same. To start it afresh instead, give it a new name and add --drop %s"
                .formatted(input, place(was), place(is), input));
      }
    }
  }

  /** An input leaves out {@code start=group} to skip lost records, and then takes it back. */
  private static boolean endsSkipping(String was, String is) {
    return start(is).equals("group")
        && !START.matcher(was).find()
        && was.matches(".*[?&]auto\\.offset\\.reset=earliest(&.*)?");
  }

  private static String place(String url) {
    return url.replaceFirst("/*(\\?.*)?$", "");
  }

  private static String start(String url) {
    Matcher option = START.matcher(url);
    return option.find() ? option.group(1) : "earliest";
  }

  /** A partition's note begins with its topic's id. */
  private static Set<String> topicIds(List<Source.Partition> partitions) {
    return partitions.stream()
        .map(it -> it.start().note().split(" ", -1)[0])
        .filter(id -> !id.isEmpty())
        .collect(Collectors.toSet());
  }

  @Override
  public boolean changesRecords(String option, @Nullable String recorded, @Nullable String value) {
    return switch (option) {
      case "place" -> "header".equals(value);
      case "start" -> true;
      case "isolation.level" -> true;
      default -> false;
    };
  }
}
