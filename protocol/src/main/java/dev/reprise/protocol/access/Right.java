package dev.reprise.protocol.access;

/** A kind of thing that may be done to a pipeline. */
public enum Right {
  SEE_STATUS,
  /** Commands read the manifest to prepare their requests. It holds no captured records. */
  READ_MANIFEST,
  READ_CAPTURES,
  OPERATE,
  DEPLOY,
  /** No role has it, so it takes the cluster's secret. */
  ADMINISTER
}
