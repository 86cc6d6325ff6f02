package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a source's task has learnt of its input, beyond its positions. It is stored from feature
 * level 8.
 *
 * @param loading whether it fills a broadcast table, and has yet to read all that it first found
 * @param live whether its event times have been seen to keep pace with the clock
 * @param leap one that may yet prove wrong
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record SourceNotes(boolean loading, boolean live, @Nullable Leap leap) {
  public static final SourceNotes NONE = new SourceNotes(false, false, null);

  /** One record took a partition's watermark from the present or the past into the future. */
  public record Leap(long from, long to) {}
}
