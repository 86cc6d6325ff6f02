package dev.reprise.faults.check;

/** What the harness holds the product to. docs/reference/guarantees.md explains each. */
public enum Promise {
  /** Output is what the input gives, with nothing lost, duplicated or changed. */
  EXACTLY_ONCE,
  /** A published file stays as it is. */
  NEVER_RETRACTED,
  /**
   * A file is published only after its epoch has committed, and after its output's files of all
   * earlier epochs.
   */
  PUBLISHED_IN_ORDER,
  /** The manifest is one history: no entry changes, and no replaced leader adds to it. */
  FENCED,
  /** All that a commit or a capture names is in the store, whole, when the manifest names it. */
  NEVER_TORN,
  /** It stays there for as long as recovery or a listed capture needs it. */
  PINNED,
  /** It would also survive a power cut. */
  DURABLE,
  /** A capture comes from the attempt that committed its epoch. */
  NO_ROLLED_BACK_CAPTURE,
  /** Every committed epoch ends up listed, or a gap with a reason. */
  SETTLED,
  /** A fault costs at most two gaps. */
  FEW_GAPS,
  /** A listed capture replays to the published bytes, also from a bundle with the store gone. */
  REPLAYS,
  /** A record that makes user code throw is named, and gives a bundle that throws the same. */
  CRASH_BUNDLE,
  /** A pipeline with nothing on a failed node is not restarted. */
  ISOLATED,
  /** Pipelines go on once a fault has ended, and no node dies by itself. */
  RECOVERS,
  /** With retention, old objects leave the store. */
  BOUNDED,
  /** The harness could do its work: what it could not check does not pass. */
  CHECKED
}
