package dev.reprise.client;

/** What the key of an output's message means to its readers. */
public enum KeyMeaning {
  /** A message replaces the earlier ones of its key. */
  REPLACE,

  /** Each message is an event of its own, and its key only chooses a partition. */
  APPEND
}
