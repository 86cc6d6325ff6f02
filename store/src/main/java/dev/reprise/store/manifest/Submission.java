package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.Map;

/**
 * What a user asked to run.
 *
 * @param code the pipeline's jar
 * @param inputs each source's URL
 * @param outputs each output's URL
 * @param capture the operators to record
 */
public record Submission(
    String name,
    StoredObject code,
    Map<String, String> parameters,
    Map<String, String> inputs,
    Map<String, String> outputs,
    long epochMillis,
    List<String> capture,
    Retention retention) {

  /** A submission with the default retention. */
  public Submission(
      String name,
      StoredObject code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      long epochMillis,
      List<String> capture) {
    this(name, code, parameters, inputs, outputs, epochMillis, capture, Retention.DEFAULT);
  }
}
