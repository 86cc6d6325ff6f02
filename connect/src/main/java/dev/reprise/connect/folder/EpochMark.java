package dev.reprise.connect.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Stamp;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What an output folder's mark holds, as JSON: which hidden copies of an epoch's files count.
 * Release 0.2.0 left out {@code committedMillis}, wrote only a batch's id in a directory, and
 * emptied a mark whose tickets were used.
 *
 * @param committedMillis when the epoch committed, or 0 if that is not known
 * @param madeMillis when it was made, at which time its copies were there
 * @param tickets by each file's name, what brings its copy into view
 * @param sample one of the epoch's files, which tells whether a reader moves them away. Release
 *     0.3.0 left it out
 * @param witness the ticket of a copy that is never shown. If it has gone too, so may the others
 *     have, unseen. Release 0.3.0 left it out
 * @param progress how far followed folders had been read by then, which only the cluster can read.
 *     It outlasts a store that is restored
 * @param stamp which commit it is, or for a roll perhaps a later one. Release 0.4.0 left it out
 */
record EpochMark(
    long committedMillis,
    long madeMillis,
    Map<String, String> tickets,
    @Nullable String sample,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String witness,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String progress,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Stamp stamp) {
  EpochMark(
      long committedMillis, long madeMillis, Map<String, String> tickets, @Nullable String sample) {
    this(committedMillis, madeMillis, tickets, sample, null, null, null);
  }

  static EpochMark of(
      PublishedEpoch epoch,
      @Nullable Footprint commit,
      SortedMap<String, String> tickets,
      @Nullable String witness) {
    return new EpochMark(
        epoch.committed().toEpochMilli(),
        System.currentTimeMillis(),
        tickets,
        tickets.isEmpty() ? null : tickets.firstKey(),
        witness,
        commit == null ? null : commit.read(),
        commit == null ? null : commit.stamp());
  }

  /** {@code files} are the epoch's, if its tickets are wanted. */
  static EpochMark parse(String name, byte[] bytes, Collection<String> files) throws Damaged {
    String text = new String(bytes, UTF_8).strip();
    if (text.startsWith("{")) {
      return Json.parse(bytes, EpochMark.class);
    }
    Map<String, String> tickets = new TreeMap<>();
    for (String file : text.isEmpty() ? Set.<String>of() : new TreeSet<>(files)) {
      tickets.put(file, name + "-" + text + "-" + Layout.number(tickets.size()));
    }
    return new EpochMark(0, 0, tickets, null);
  }

  @Nullable Instant committed() {
    return committedMillis == 0 ? null : Instant.ofEpochMilli(committedMillis);
  }

  /** The same, once every file has been shown. */
  EpochMark spent() {
    return new EpochMark(committedMillis, madeMillis, Map.of(), sample, null, progress, stamp);
  }
}
