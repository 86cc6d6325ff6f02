package dev.reprise.api.connect;

import java.util.Map;

/**
 * An input's or output's URL, with its secrets resolved.
 *
 * @param place what lies between {@code ://} and {@code ?}
 * @param options the query, less what Reprise itself handles
 * @param pipeline the pipeline's name
 * @param name the input's or output's name
 */
public record Address(String place, Map<String, String> options, String pipeline, String name) {
  /** Leaves out all that may be secret. */
  @Override
  public String toString() {
    return name + " of " + pipeline;
  }
}
