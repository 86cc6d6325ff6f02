package dev.reprise.store.manifest;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tickets that a node answers for: it made their mark or asked for them to be shown, and has
 * not seen them used. If one goes and leaves no file, that file may never have appeared.
 *
 * <p>It outlasts leaders and open folders, since a server that has crashed can't be told.
 */
public final class UnusedTickets {
  private record OfMark(String mark, Set<String> tickets) {}

  private final Map<String, OfMark> byOutput = new ConcurrentHashMap<>();

  /** A set to change. Only an output's latest mark is remembered. */
  Set<String> of(String output, String mark) {
    return byOutput
        .compute(
            output,
            (_, last) ->
                last != null && last.mark.equals(mark)
                    ? last
                    : new OfMark(mark, ConcurrentHashMap.newKeySet()))
        .tickets();
  }
}
