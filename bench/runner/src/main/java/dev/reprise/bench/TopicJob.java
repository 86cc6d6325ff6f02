package dev.reprise.bench;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One of the pipelines in bench/ordinary, and its topics. An input folder that has this in its
 * description holds no events.
 *
 * @param inputs each reads the topic of its name
 * @param outputs each writes to the topic of its name after {@code prefix}
 */
public record TopicJob(
    String name, String brokers, List<String> inputs, List<String> outputs, String prefix) {
  public static final String FIELD = "topics";

  Map<String, String> inputUrls() {
    return inputs.stream().collect(Collectors.toMap(it -> it, it -> url(it) + "?follow=false"));
  }

  Map<String, String> outputUrls() {
    return outputs.stream().collect(Collectors.toMap(it -> it, it -> url(prefix + it)));
  }

  private String url(String topic) {
    return "kafka://" + brokers + "/" + topic;
  }
}
