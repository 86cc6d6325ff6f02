package dev.reprise.junit;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.replay.Approval;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Transcript;
import java.nio.file.Path;

/**
 * A bundle in a test.
 *
 * {@snippet :
 * Incident.resource("incidents/skewed-eta.bundle")
 *     .replay(new ParcelEta())
 *     .assertMatchesApproved("incidents/skewed-eta.approved.jsonl");
 * }
 */
public final class Incident {
  static {
    Logging.quiet();
  }

  private final Path bundle;

  private Incident(Path bundle) {
    this.bundle = bundle;
  }

  /** A bundle under {@code src/test/resources} of the project that the test runs in. */
  public static Incident resource(String name) {
    return new Incident(Path.of(Approval.RESOURCES, name));
  }

  /** A bundle anywhere. Approved files are looked for in the same way as by {@link #resource}. */
  public static Incident file(Path bundle) {
    return new Incident(bundle);
  }

  /**
   * Runs the bundle's events through the definition's operator, on this thread. A bundle that is
   * missing or damaged, or that the code can't read, fails the test.
   */
  public Replayed replay(PipelineDefinition definition) {
    try {
      return new Replayed(Transcript.of(bundle, () -> definition));
    } catch (CannotVerify e) {
      throw new AssertionError("cannot verify " + bundle + ": " + e.getMessage(), e);
    }
  }
}
