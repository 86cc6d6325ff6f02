package dev.reprise.replay;

/** What to cut out of a pipeline's captures. Epoch ranges include both ends. */
public sealed interface Selection {
  /** The events of one key that led to an output. {@code id} is as {@link Finder} gave it. */
  record Output(String id) implements Selection {}

  /** Everything that one task consumed. */
  record Task(String operator, long firstEpoch, long lastEpoch, int index) implements Selection {}

  /** Everything that happened to one key, which is given as JSON, or bare if it is a string. */
  record Key(String operator, long firstEpoch, long lastEpoch, String key) implements Selection {}

  /** The event that most recently made the pipeline's code throw. */
  record Crash() implements Selection {}
}
