package dev.reprise.client;

import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A fork's place in line. No manifest shows a fork until its leader has taken it, so each first
 * creates the next of its family's numbered notes. Of two that would write to one place, the second
 * then meets the first. The number also gives the fork attempts, and so ids of records, of its own.
 */
final class ForkClaim {
  /** By then, a command that has made a note has either reached a leader or given up. */
  private static final Duration LASTS = Duration.ofMinutes(10);

  /** The one line of the pipelines whose family is not known, as any two may be relatives. */
  private static final String OF_NO_FAMILY = "cluster/forks/";

  /** A pipeline that did nothing but crash would take a year to use so many. */
  private static final long ATTEMPTS_A_FORK = 1_000_000;

  /** An attempt has ten digits in the names of objects, so the numbers then come round again. */
  private static final long FORKS = 9_000;

  /**
   * {@code outputs} is emptied if the fork is refused, since a number must not become free.
   *
   * @param origin the pipeline that is forked, if it has no family
   */
  record Note(
      String fork,
      String request,
      List<String> outputs,
      long madeMillis,
      @Nullable String origin) {}

  /** Throws if the pipelines that have manifests bar the fork. */
  interface Check {
    void run() throws IOException;
  }

  private final Store store;
  private final String name;
  private final Note note;
  private final long number;

  private ForkClaim(Store store, String name, Note note, long number) {
    this.number = number;
    this.store = store;
    this.name = name;
    this.note = note;
  }

  static ForkClaim take(
      Store store, Submission origin, Job fork, String request, boolean republish, Check check)
      throws IOException {
    String family = origin.family();
    String notes = family == null ? OF_NO_FAMILY : Layout.forks(family);
    long now = System.currentTimeMillis();
    var own =
        new Note(
            fork.name(),
            request,
            List.copyOf(fork.outputs().values()),
            now,
            family == null ? origin.name() : null);
    for (long number = 1; ; number++) {
      String name = notes + Layout.number(number);
      Note earlier = read(store, name);
      if (earlier == null) {
        check.run();
        if (store.create(name, Json.bytes(own))) {
          return new ForkClaim(store, name, own, number);
        }
        earlier = Objects.requireNonNull(read(store, name));
      }
      if (!republish && bars(store, earlier, own)) {
        throw new IllegalArgumentException(
            "the fork %s is being started, and would write the same records to the same place. Give each output another place with --out NAME=URL, or allow that with --republish. If that command was interrupted, repeat it under the same name, or wait %d minutes"
                .formatted(earlier.fork, LASTS.toMinutes()));
      }
    }
  }

  private static @Nullable Note read(Store store, String name) throws IOException {
    try {
      return Json.parse(store.read(name), Note.class);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Of two forks with one name, its leader refuses the second. */
  private static boolean bars(Store store, Note earlier, Note own) throws IOException {
    return !earlier.fork.equals(own.fork)
        && Objects.equals(earlier.origin, own.origin)
        && own.madeMillis - earlier.madeMillis < LASTS.toMillis()
        && earlier.outputs.stream()
            .map(OutputPlaces::locate)
            .anyMatch(it -> own.outputs.stream().map(OutputPlaces::locate).anyMatch(it::mayBe))
        && new Manifest(store, earlier.fork).read().state() == History.State.ABSENT;
  }

  /**
   * A fork that the store has lost may have had this number, and nothing need show that. So each
   * starts at a random offset.
   */
  long attemptsBefore() {
    long offset = ThreadLocalRandom.current().nextLong(ATTEMPTS_A_FORK / 2);
    return ((number - 1) % FORKS + 1) * ATTEMPTS_A_FORK + offset;
  }

  void release() throws IOException {
    store.put(
        name, ByteBuffer.wrap(Json.bytes(new Note(note.fork, note.request, List.of(), 0, null))));
  }
}
