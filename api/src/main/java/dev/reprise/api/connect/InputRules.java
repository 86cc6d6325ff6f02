package dev.reprise.api.connect;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of an input when its pipeline is upgraded or forked. URLs are as the manifest has
 * them, with their secrets unresolved. No method may block, except in a {@link Survey}.
 */
public interface InputRules {
  InputRules USUAL = new InputRules() {};

  /** Has a node plan the input at a URL. */
  @FunctionalInterface
  interface Survey {
    List<Source.Partition> plan(String url) throws IOException;
  }

  /** An input keeps its partitions and cursors only if this is the same for its new URL. */
  default String identity(String url) {
    return url.replaceFirst("/*(\\?.*)?$", "")
        + (url.matches(".*[?&]follow=false(&.*)?") ? "?follow=false" : "");
  }

  /**
   * Whether the input might give other records if this option took this value, or with null were
   * left out. A trial can't then use those that were recorded with {@code recorded}.
   */
  default boolean changesRecords(String option, @Nullable String recorded, @Nullable String value) {
    return true;
  }

  /** Whether a new input needs {@link Source#begin}. */
  default boolean mustBegin(Address input) {
    return false;
  }

  /** The URL that an upgrade or a fork has if it is not given one. */
  default String inherited(String url, boolean byAFork) {
    return url;
  }

  /** The same for a fork, given the input as its parent has it. */
  default String inheritedByFork(String url, Address parents) {
    return inherited(url, true);
  }

  /**
   * Refuses to read an input again from a place before its last commit, by throwing an {@link
   * IllegalArgumentException}.
   */
  default void checkRewind(Address was, Address is) {}

  /** Refuses in the same way to let a fork read an input beside a pipeline that has not ended. */
  default void checkSharing(Address others, Address forks) {}

  /** Refuses a new URL of the same identity, by throwing an {@link IllegalArgumentException}. */
  default void checkChange(
      String input, String was, String is, List<Source.Partition> planned, Survey survey)
      throws IOException {}
}
