package dev.reprise.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One of the pipelines in bench/ordinary, and its topics or folders, as an input folder describes
 * them.
 *
 * @param brokers empty if the pipeline reads and writes folders
 * @param compression that of Kafka's producers
 * @param inputs each reads the topic of its name, or the folder of its name in the input folder
 * @param outputs each writes to the topic or folder of its name after {@code prefix}
 * @param ends empty for a backlog. Otherwise the topics are fed during the run, until each of these
 *     TOPIC:PARTITION:OFFSET is reached, and the input folder then gets the file {@link #FED}
 */
public record SuiteJob(
    String name,
    String brokers,
    String compression,
    List<String> inputs,
    List<String> outputs,
    String prefix,
    List<String> ends) {
  public static final String FIELD = "job";
  public static final String FED = "fed";

  boolean isLive() {
    return !ends.isEmpty();
  }

  Map<String, String> inputUrls(Path in) {
    return inputs.stream()
        .collect(
            Collectors.toMap(
                it -> it,
                it ->
                    brokers.isEmpty() ? in.resolve(it).toString() : url(it, "follow=" + isLive())));
  }

  Map<String, String> outputUrls() {
    String options = "compression.type=" + compression;
    return outputs.stream()
        .collect(
            Collectors.toMap(
                it -> it, it -> brokers.isEmpty() ? prefix + it : url(prefix + it, options)));
  }

  private String url(String topic, String options) {
    return "kafka://" + brokers + "/" + topic + "?" + options;
  }
}
