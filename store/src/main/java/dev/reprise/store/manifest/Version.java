package dev.reprise.store.manifest;

/**
 * What the attempts from {@code firstAttempt} on run. Submitting and rescaling each make a version.
 *
 * @param request tells a client's repeated request from another's
 */
public record Version(long firstAttempt, String request, Submission submission, Plan plan) {
  public Version {
    String flaw = plan.flaw();
    if (flaw != null) {
      throw new IllegalStateException(flaw);
    }
  }

  /** The tasks of its widest operator. */
  public int width() {
    return plan.operators().stream().mapToInt(Plan.Operator::parallelism).max().orElse(1);
  }
}
