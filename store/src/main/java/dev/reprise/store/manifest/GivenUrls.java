package dev.reprise.store.manifest;

import java.util.Map;
import java.util.TreeMap;

/** The URLs that a script or a command gives to inputs and outputs, by their names. */
public record GivenUrls(Map<String, String> inputs, Map<String, String> outputs) {
  public static final GivenUrls NONE = new GivenUrls(Map.of(), Map.of());

  /** Without those that a version already has. */
  public GivenUrls newTo(Submission version) {
    return new GivenUrls(without(inputs, version.inputs()), without(outputs, version.outputs()));
  }

  private static Map<String, String> without(Map<String, String> urls, Map<String, String> had) {
    Map<String, String> left = new TreeMap<>(urls);
    left.entrySet().removeAll(had.entrySet());
    return left;
  }
}
