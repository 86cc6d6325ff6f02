package dev.reprise.client;

import org.jspecify.annotations.Nullable;

/**
 * What becomes of the places of outputs with a key, as a pipeline goes back.
 *
 * @param backup the URL of one whose copies of them may be used
 */
public record TableChoice(Mode mode, @Nullable String backup) {
  public static final TableChoice USUAL = new TableChoice(Mode.SAFE, null);

  public enum Mode {
    /** Those that are written again are put back as they were, if that is known to harm nobody. */
    SAFE,
    /** All are made what the pipeline's were, even new ones, whoever else has written there. */
    REWIND,
    /** All are left as they are. */
    KEEP
  }
}
