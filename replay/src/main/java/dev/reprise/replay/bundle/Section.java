package dev.reprise.replay.bundle;

/** The parts of a bundle. Each is a sequence of frames, and may be empty. */
public enum Section {
  /** What the bundle holds, as JSON. */
  CONTENTS,
  /** Production's jar. */
  CODE,
  /** The keys' state before the first event. */
  STATE,
  /** What the task consumed, and what it did in production. In a chain, whole bundles. */
  STEPS
}
