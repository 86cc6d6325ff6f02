package dev.reprise.connect.source;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.BinaryOperator.maxBy;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.upload.Uploads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one task has seen of a followed folder that no commit covers yet. It is noted in the store,
 * so that the attempt after a rollback knows which files it must find.
 *
 * <p>A file is noted when it is found, and when it first moves on in an epoch. Notes are written in
 * the background, several at a time, and are garbage once their epoch commits.
 */
public final class SeenFiles {
  private static final long PAUSE_NANOS = 250_000_000;

  private record Sighting(String file, Cursor reached) {}

  /**
   * Releases up to 0.3.0 did not note the {@code folder}.
   *
   * @param failedAt a file at whose first records the task failed or waits, and which may so be
   *     mended
   * @param changed a file that was found without the bytes that had been read of it
   */
  private record Note(
      String input,
      @Nullable String folder,
      List<Sighting> sightings,
      @Nullable String failedAt,
      @Nullable String changed) {
    Stream<FileRead> files() {
      return Stream.concat(
          sightings.stream()
              .map(it -> new FileRead(it.file, it.reached.offset(), it.reached.note(), 0, 0)),
          Stream.ofNullable(failedAt).map(FileRead::mendable));
    }
  }

  private final String input;
  private final String folder;
  private final Uploads uploads;
  private final Supplier<String> names;
  private final Map<String, List<ReadSoFar>> rolledBack = new HashMap<>();

  /** The same readings, which this attempt consults until its first barrier. */
  private final Map<String, List<ReadSoFar>> undone = new HashMap<>();

  /** The files that have a note in the open epoch, and the {@link #weight} of it. */
  private final Map<String, Integer> noted = new HashMap<>();

  private final Set<String> begun = new HashSet<>();
  private final Set<String> mendable = new HashSet<>();
  private final Map<String, FileTraits> owed = new HashMap<>();

  /** For each name, the number of the latest of its files whose reading has been undone. */
  private final Map<String, Long> latestUndone = new HashMap<>();

  /** For each name, the furthest place that a step back must reach again. */
  private final Map<String, ReadSoFar> steppedBack = new HashMap<>();

  private final Set<String> changed = new HashSet<>();
  private @Nullable String justChanged;
  private @Nullable String failedAt;
  private final List<Sighting> unwritten = new ArrayList<>();
  private CompletableFuture<?> written = CompletableFuture.completedFuture(null);
  private long nextWriteAt = System.nanoTime();

  /** {@code names} gives a new name for a note of the open epoch. */
  public SeenFiles(String input, String folder, Uploads uploads, Supplier<String> names) {
    this.input = input;
    this.folder = folder;
    this.uploads = uploads;
    this.names = names;
  }

  /** Reads the notes that came after a commit, which was by that attempt and before that epoch. */
  public void recall(Store store, String pipeline, long attempt, long epoch) throws IOException {
    for (Note note : notes(store, pipeline, attempt, epoch, input, folder)) {
      note.files().forEach(this::recall);
      if (note.changed != null) {
        changed.add(note.changed);
      }
    }
  }

  private void recall(FileRead file) {
    expect(file);
    if (file.saysMendable()) {
      mendable.add(file.name());
      return;
    }
    ReadSoFar reached = ReadSoFar.of(file);
    noted.merge(file.name(), weight(reached), Math::max);
    if (reached.offset() > 0 || reached.traits().end().isKnown()) {
      owed.put(file.name(), reached.traits());
    }
  }

  /** The file of that name in which a rolled-back attempt saw records, unless it may be mended. */
  FileTraits owedAfterRollback(String file) {
    return mendable.contains(file) ? FileTraits.NONE : owed.getOrDefault(file, FileTraits.NONE);
  }

  /** What those notes say of one input. */
  public static List<FileRead> since(
      Store store, String pipeline, long attempt, long epoch, String input, String folder)
      throws IOException {
    return notes(store, pipeline, attempt, epoch, input, folder).stream()
        .flatMap(Note::files)
        .toList();
  }

  private static List<Note> notes(
      Store store, String pipeline, long attempt, long epoch, String input, String folder)
      throws IOException {
    List<Note> notes = new ArrayList<>();
    for (Store.Listed object :
        store.list(Layout.data(pipeline), Layout.data(pipeline, attempt, epoch))) {
      Layout.Data data = Layout.parseData(object.name()).orElse(null);
      if (data == null || data.kind() != Layout.Kind.SEEN) {
        continue;
      }
      Note note;
      try {
        note = Json.parse(store.read(object.name()), Note.class);
        note.sightings.forEach(it -> checkPossible(ReadSoFar.of(it.reached)));
      } catch (NoSuchFileException _) {
        continue; // A later commit covers it.
      } catch (Damaged | IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new Damaged(
            "%s is damaged. Deleting it lets %s go on, with no check that the files it names were read: %s"
                .formatted(object.name(), input, e.getMessage()),
            e);
      }
      // Until an input has been committed, an upgrade may give it another folder.
      if (note.input.equals(input) && (note.folder == null || note.folder.equals(folder))) {
        notes.add(note);
      }
    }
    return notes;
  }

  /** These numbers decide what is allocated and read. */
  private static void checkPossible(ReadSoFar place) {
    if (place.from() < 0
        || place.from() > place.offset()
        || place.tailBytes() < 0
        || place.tailBytes() > ReadSoFar.MAX_TAIL_BYTES) {
      throw new IllegalArgumentException("no file can have been read to " + place.cursor());
    }
  }

  /** A step back has undone the reading of a file. */
  void readAgain(FileRead file) {
    expect(file);
    ReadSoFar reached = ReadSoFar.of(file);
    if (file.saysMendable()) {
      mendable.add(file.name());
    } else if (reached.offset() > 0 || (!reached.all() && reached.traits().end().isKnown())) {
      steppedBack.merge(file.name(), reached, maxBy(comparingLong(ReadSoFar::offset)));
    }
  }

  /** How far a step back must read a file again, unless that may be mended. */
  @Nullable ReadSoFar owedAfterStepBack(String file) {
    return mendable.contains(file) ? null : steppedBack.get(file);
  }

  /** Notes that a file lacks what was read of it, which it may have again by the next attempt. */
  void changed(String file) throws IOException {
    if (changed.add(file)) {
      justChanged = file;
      await();
    }
  }

  boolean sawChanged(String file) {
    return changed.contains(file);
  }

  /** The file must still have what was read of it. */
  void expect(FileRead file) {
    if (!file.saysMendable()) {
      rolledBack.computeIfAbsent(file.name(), _ -> new ArrayList<>()).add(ReadSoFar.of(file));
      undone.computeIfAbsent(file.name(), _ -> new ArrayList<>()).add(ReadSoFar.of(file));
    }
    if (file.offset() > 0 || file.saysMendable()) {
      begun.add(file.name());
    }
    if (file.offset() > 0 && !file.saysMendable()) {
      latestUndone.merge(file.name(), ReadSoFar.of(file).version(), Math::max);
    }
  }

  /** The places that were reached in this very file, before a rollback or a step back. */
  Stream<ReadSoFar> undone(String file, FileId id) {
    return undone.getOrDefault(file, List.of()).stream().filter(it -> it.traits().id().equals(id));
  }

  /** Whether a later file of that name than this was read, before a rollback or a step back. */
  boolean readSuccessorOf(String file, ReadSoFar read) {
    return latestUndone.getOrDefault(file, 0L) > read.version();
  }

  /** Whether an attempt that was rolled back read some of the file, or failed at it. */
  boolean wasBegun(String file) {
    return begun.contains(file);
  }

  /** Notes that the operator will be asked to change a file's first records. */
  void failedAt(String file) throws IOException {
    failedAt = file;
    await();
  }

  /** What a failed read gave may be mended, so only the file is owed, with more than it had. */
  void takeBack(String file, ReadSoFar before) {
    if (unwritten.removeIf(it -> it.file.equals(file) && it.reached.offset() > before.offset())) {
      unwritten.add(new Sighting(file, before.withAll(false).cursor()));
    }
  }

  /** Whether attempts that were rolled back saw any of these files. */
  boolean expectsAny(Predicate<String> files) {
    return rolledBack.keySet().stream().anyMatch(files);
  }

  /** Whether one of those attempts read another file of that name than this. */
  boolean tookForNew(String file, ReadSoFar read) {
    return rolledBack.getOrDefault(file, List.of()).stream()
        .anyMatch(it -> it.offset() == 0 || !(read.leadsTo(it) || it.leadsTo(read)));
  }

  /** Whether one of those attempts saw a file that was begun go, and another take its name. */
  boolean sawReplaced(String file, ReadSoFar read) {
    return rolledBack.getOrDefault(file, List.of()).stream()
        .anyMatch(it -> it.version() > read.version());
  }

  Stream<ReadSoFar> expected() {
    return rolledBack.values().stream().flatMap(List::stream);
  }

  /** How far those attempts got in each of these files. */
  Map<String, List<ReadSoFar>> expectedOf(Predicate<String> files) {
    Map<String, List<ReadSoFar>> reached = new TreeMap<>();
    rolledBack.forEach((name, places) -> reached.put(name, List.copyOf(places)));
    reached.keySet().removeIf(files.negate());
    return reached;
  }

  /**
   * The file in which that place was reached has been found elsewhere, so its name owes it no more.
   */
  void excuse(String file, ReadSoFar reached) {
    List<ReadSoFar> others = requireNonNull(rolledBack.get(file));
    others.remove(reached);
    FileId id = reached.traits().id();
    if (owedAfterRollback(file).id().equals(id)) {
      owed.remove(file);
      others.stream().filter(it -> it.offset() > 0).forEach(it -> owed.put(file, it.traits()));
    }
    steppedBack.remove(file, reached);
    noted.remove(file);
  }

  /** As {@link #expectedOf}, for the last time. */
  Map<String, List<ReadSoFar>> claim(Predicate<String> files) {
    Map<String, List<ReadSoFar>> reached = expectedOf(files);
    rolledBack.clear();
    return reached;
  }

  void saw(String file, ReadSoFar reached) {
    if (weight(reached) > noted.getOrDefault(file, -1)) {
      noted.put(file, weight(reached));
      unwritten.add(new Sighting(file, reached.cursor()));
    }
  }

  /** A note says more once the file has bytes, once it has their end, and once it covers some. */
  private static int weight(ReadSoFar reached) {
    return reached.offset() > 0 ? 3 : reached.traits().end().isKnown() ? 2 : reached.all() ? 0 : 1;
  }

  /** Another file may take its name. */
  void gone(String file) {
    noted.remove(file);
    begun.remove(file);
    changed.remove(file);
  }

  /** Starts to write what is new, unless it has only just done so. */
  public void write(long now) {
    if (!unwritten.isEmpty() && now - nextWriteAt >= 0) {
      nextWriteAt = now + PAUSE_NANOS;
      write();
    }
  }

  private void write() {
    if (!unwritten.isEmpty() || failedAt != null || justChanged != null) {
      var note =
          ByteBuffer.wrap(Json.bytes(new Note(input, folder, unwritten, failedAt, justChanged)));
      justChanged = null;
      failedAt = null;
      unwritten.clear();
      written =
          CompletableFuture.allOf(
              written, uploads.put(Uploads.Priority.CHECKPOINT, names.get(), note));
    }
  }

  /** Call it while names are still those of the epoch that is ending. */
  public void endEpoch() {
    write();
    noted.clear();
    undone.clear();
  }

  /** Returns once all is durable, so that a failure over a file does not outrun its note. */
  void await() throws IOException {
    write();
    try {
      written.get();
    } catch (ExecutionException e) {
      throw new IOException("can't note which files of " + input + " were seen", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
