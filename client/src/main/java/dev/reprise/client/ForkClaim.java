package dev.reprise.client;

import static dev.reprise.store.manifest.Ancestry.ATTEMPTS_A_FORK;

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
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A fork's place in line. No manifest shows a fork until its leader has taken it, so each first
 * creates the next of its family's numbered notes. Of two that would write to one place, the second
 * then meets the first. The number also gives the fork attempts, and so ids of records, of its own.
 * A step back to new places joins the same line.
 *
 * <p>A command may be suspended for any time, so a note counts for as long as its request could
 * still be granted: a fork's until {@code purge} has deleted its code, and a step back's until the
 * pipeline has another version.
 */
final class ForkClaim {
  /** For how long the note of a step back counts that release 0.7.0 or an earlier one made. */
  private static final Duration OLD_STEP_BACK = Duration.ofMinutes(10);

  /** The one line of the pipelines whose family is not known, as any two may be relatives. */
  private static final String OF_NO_FAMILY = "cluster/forks/";

  /** An attempt has ten digits in the names of objects, so the numbers then come round again. */
  private static final long FORKS = 9_000;

  /**
   * {@code outputs} is emptied once its command is over, since a number must not become free.
   *
   * @param origin the pipeline that is forked, if it has no family
   * @param version the request that made the version which is to step back
   */
  record Note(
      String fork,
      String request,
      List<String> outputs,
      long madeMillis,
      @Nullable String origin,
      boolean stepsBack,
      @Nullable String version) {}

  /** Its result is the number of the fork's note. */
  record Take(
      String pipeline, String origin, String request, List<String> outputs, boolean republish)
      implements FamilyCall {
    @Override
    public long run(Store store, MarkSurvey.Reader marks) throws IOException {
      String notes = notesOf(store, origin);
      var own =
          new Note(
              pipeline,
              request,
              outputs,
              System.currentTimeMillis(),
              notes.equals(OF_NO_FAMILY) ? origin : null,
              pipeline.equals(origin),
              new Manifest(store, origin).read().version().request());
      for (long number = 1; ; number++) {
        String name = notes + Layout.number(number);
        Note earlier = read(store, name);
        if (earlier == null) {
          earlier =
              store.create(name, Json.bytes(own)) ? own : Objects.requireNonNull(read(store, name));
        }
        if (earlier.request.equals(request)) {
          return number;
        }
        if (!republish && bars(store, earlier, own)) {
          throw new IllegalArgumentException(
              "%s, and would write the same records to the same place. Give each output another place with --out NAME=URL, or allow that with --republish. If that command was interrupted, %s"
                  .formatted(
                      earlier.stepsBack
                          ? earlier.fork + " is stepping back"
                          : "the fork " + earlier.fork + " is being started",
                      earlier.stepsBack
                          ? "repeat it, or upgrade that pipeline"
                          : "repeat it under the same name, or run `reprise purge %s --all`"
                              .formatted(earlier.fork)));
        }
      }
    }
  }

  record Release(String pipeline, String origin, String request, long number)
      implements FamilyCall {
    @Override
    public long run(Store store, MarkSurvey.Reader marks) throws IOException {
      String name = notesOf(store, origin) + Layout.number(number);
      Note own = read(store, name);
      if (own != null && own.fork.equals(pipeline) && own.request.equals(request)) {
        store.put(
            name,
            ByteBuffer.wrap(
                Json.bytes(new Note(pipeline, request, List.of(), 0, null, false, null))));
      }
      return 0;
    }
  }

  private final Take taken;
  private final long number;

  /** A fork that has a manifest does not bar it, so the caller must look for those afterwards. */
  ForkClaim(ClusterClient client, Store store, Take wanted) throws IOException {
    taken = wanted;
    number = wanted.make(client, store);
  }

  private static String notesOf(Store store, String origin) throws IOException {
    return notesOf(new Manifest(store, origin).read().version().submission());
  }

  private static String notesOf(Submission member) {
    return member.family() == null ? OF_NO_FAMILY : Layout.forks(member.family());
  }

  /**
   * Each name in the line of this pipeline's family, with the first request that had it. The notes
   * outlast the pipelines.
   */
  static Map<String, String> firstRequests(Store store, Submission member) throws IOException {
    Map<String, String> requests = new TreeMap<>();
    for (long number = 1; ; number++) {
      Note note = read(store, notesOf(member) + Layout.number(number));
      if (note == null) {
        return requests;
      }
      requests.putIfAbsent(note.fork, note.request);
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
        && earlier.outputs.stream()
            .map(OutputPlaces::locate)
            .anyMatch(it -> own.outputs.stream().map(OutputPlaces::locate).anyMatch(it::mayBe))
        && mayBeGranted(store, earlier);
  }

  private static boolean mayBeGranted(Store store, Note note) throws IOException {
    History its = new Manifest(store, note.fork).read();
    boolean absent = its.state() == History.State.ABSENT;
    if (!note.stepsBack) {
      return absent && hasCode(store, note.fork, note.request);
    } else if (note.version == null) {
      return System.currentTimeMillis() - note.madeMillis < OLD_STEP_BACK.toMillis();
    }
    return !absent && !its.ended() && its.version().request().equals(note.version);
  }

  private static boolean hasCode(Store store, String fork, String request) throws IOException {
    return store.list(Layout.jars(fork), "").stream().anyMatch(it -> it.name().contains(request));
  }

  /** Throws if a fork's claim has been taken away. */
  void checkStands(Store store) throws IOException {
    if (!hasCode(store, taken.pipeline, taken.request)) {
      throw new IllegalArgumentException(
          taken.pipeline + " was purged while it was being forked, so it was not started");
    }
  }

  /**
   * A fork that the store has lost may have had this number, and nothing need show that. So each
   * starts at a random offset.
   */
  long attemptsBefore() {
    long offset = ThreadLocalRandom.current().nextLong(ATTEMPTS_A_FORK / 2);
    return ((number - 1) % FORKS + 1) * ATTEMPTS_A_FORK + offset;
  }

  void release(ClusterClient client, Store store) throws IOException {
    new Release(taken.pipeline, taken.origin, taken.request, number).make(client, store);
  }
}
