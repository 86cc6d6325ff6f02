package dev.reprise.connect.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.record.Keys;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.SnapshotReader;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Uploads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One task's record of every file that has left a followed folder. Nothing is ever dropped from it.
 * It is keyed state, so it lives in the store, and rolls back with the positions.
 *
 * <p>A key is {@code KIND/DETAIL/NAME}, and a value is JSON.
 *
 * <pre>
 * n//NAME            the {@link Use} of a name
 * g/MARKS+PAGE/NAME  earlier generations of a name, whose trails start with those marks
 * c/MARKS+SUMS/NAME  how far a line that was cut there went on, in those that are under more marks
 * d/HASH/            the {@link Digest}s that release 0.4.0 left for names with that hash
 * r/ID/              how far a file with that id was read, under one of this task's names
 * i/ID/              the name that a file with that id last had, whichever task's it was
 * t//NAME            the {@link Trace} of the last file that gave records under a name
 * e//NAME            the equal object that stayed when one of that name went
 * x/ID/              the {@link Account} of a file that is not input
 * y/TRAITS/          the id of the last such file that had those traits
 * u/ID/              present once a file that has gone has accounted for another
 * b//PATTERN         below level 8, the time up to which files are older than the input
 * s/MILLIS/KIND      below level 8, the {@link Stray} verdict on a file of that kind and time
 * a//NAME            the time up to which release 0.7.0 had accounted for a log's archives
 * w//NAME            the file that has a name while the last of that name is still being read
 * </pre>
 *
 * <p>The earlier generations of a name form a trie. Each is under the fewest of its marks that
 * still have room, so a file is compared only with a few, however often its name has been used.
 */
public final class Ledger implements AutoCloseable {
  private static final int PAGE_ROWS = 8;

  /**
   * What has become of a name.
   *
   * @param departures how many files of the name have gone
   * @param last what was last read under it, unless that file is being read on
   * @param dismissed the question whose answer was that the present file has nothing new
   */
  public record Use(long departures, @Nullable FileGeneration last, @Nullable String dismissed) {}

  /** {@code more} says that yet others may share all the marks that the file has. */
  public record Earlier(List<FileGeneration> generations, boolean more) {}

  /** What has become of a file that has left its name. */
  public enum Trace {
    /** Its id or its bytes are under a name that is not input. */
    FOUND,
    /** A listing found its name free. */
    DELETED,
    /** Another had its name at the next listing, and may be the same one, edited. */
    DISPLACED
  }

  /** What was made of a file that is not input. */
  public enum Verdict {
    /** It was input. */
    LOG,
    /** It has just what was read of a log. */
    ARCHIVE,
    /** It is older than the input, or was given up. */
    PASSED_OVER,
    /** It was passed over, and has grown since. This is never stored. */
    GROWN,
    /** It may have unread lines, but is no reason to stop. */
    NAMED
  }

  /** Whether a file that is not input is named in {@code status}, as release 0.7.0 keeps that. */
  public enum Stray {
    CLEARED,
    NAMED
  }

  /** {@code length} is the file's when it was judged. */
  public record Account(Verdict verdict, long length) {}

  /** Gives a file's trail, with at least so many marks if it has them. */
  public interface Marks {
    Trail atLeast(int count) throws IOException;
  }

  private final StateEngine engine;
  private final Uploads uploads;
  private final LongFunction<String> names;
  private List<SnapshotReader> committed = List.of();
  private @Nullable KeyedState state;
  private String shareId = "";

  /** {@code names} gives a new name for an object of an epoch's state. */
  public Ledger(StateEngine engine, Uploads uploads, LongFunction<String> names) {
    this.engine = engine;
    this.uploads = uploads;
    this.names = names;
  }

  /** Takes its share from the snapshots of all the input's tasks, however many there were. */
  public void restore(List<TaskSnapshot> snapshots, Share share) throws IOException {
    shareId = share.id();
    List<LedgerSnapshot> all =
        snapshots.stream().map(TaskSnapshot::ledger).filter(Objects::nonNull).toList();
    committed =
        all.stream()
            .filter(it -> !it.runs().isEmpty())
            .map(it -> new SnapshotReader(engine.store(), 1, it.runs()))
            .toList();
    var own = all.stream().filter(it -> it.share().equals(shareId)).findAny();
    List<Run> runs = own.map(LedgerSnapshot::runs).orElse(List.of());
    state = engine.open(new StateSpec(1, 0, 0, runs, uploads, names));
    for (SnapshotReader other : own.isPresent() ? List.<SnapshotReader>of() : committed) {
      for (Cell cell : other) {
        byte[] value = requireNonNull(cell.value());
        if (isOwn(new String(cell.key(), UTF_8).split("/", 3), value, share)) {
          select(cell.key()).write(value, 0, value.length);
        }
      }
    }
    for (StoredObject page :
        snapshots.stream().flatMap(task -> task.forgotten().stream()).distinct().toList()) {
      for (Digest digest : Digest.inPage(Checked.read(engine.store(), page))) {
        if (share.mayHave(digest.nameHash())) {
          add(digest);
        }
      }
    }
  }

  private static boolean isOwn(String[] key, byte[] value, Share share) throws IOException {
    return switch (key[0]) {
      case "d" -> share.mayHave(Integer.parseInt(key[1]));
      case "r" -> share.has(Json.parse(value, FileRead.class).name());
      case "i", "b", "x", "y", "u" -> true;
      default -> share.has(key[2]);
    };
  }

  private void add(Digest digest) throws IOException {
    byte[] key = key('d', digest.nameHash(), "");
    put(
        key,
        Stream.concat(list(key, Digest[].class).stream(), Stream.of(digest)).distinct().toList());
  }

  public List<Digest> digests(String name) throws IOException {
    return list(key('d', name.hashCode(), ""), Digest[].class);
  }

  public Use use(String name) throws IOException {
    return requireNonNullElse(get(key('n', "", name), Use.class), new Use(0, null, null));
  }

  /** Whether a file of this name may have left by the time of a task's snapshot. */
  public static boolean mayHaveLeft(Store store, TaskSnapshot task, String name)
      throws IOException {
    if (task.deleted().stream().anyMatch(it -> it.name().equals(name))) {
      return true;
    }
    for (StoredObject page : task.forgotten()) {
      for (Digest digest : Digest.inPage(Checked.read(store, page))) {
        if (digest.nameHash() == name.hashCode()) {
          return true;
        }
      }
    }
    LedgerSnapshot ledger = task.ledger();
    return ledger != null
        && !ledger.runs().isEmpty()
        && !new SnapshotReader(store, 1, ledger.runs())
            .getAll(List.of(key('n', "", name), key('d', name.hashCode(), "")))
            .isEmpty();
  }

  /** Records that a file has gone, and what was read of it, if anything was. */
  public void left(String name, @Nullable FileGeneration read) throws IOException {
    Use was = use(name);
    if (read != null && was.last != null && was.last.gaveRecords()) {
      addEarlier(name, was.last);
    }
    put(key('n', "", name), new Use(was.departures + 1, read == null ? was.last : read, null));
  }

  /** Records more of a file that has left. It {@code isLast} if none of its name has gone since. */
  public void readFurther(String name, FileGeneration read, boolean isLast) throws IOException {
    if (isLast) {
      Use was = use(name);
      put(key('n', "", name), new Use(was.departures, read, was.dismissed));
    } else if (read.gaveRecords()) {
      addEarlier(name, read);
    }
  }

  /** Records that the last generation is being read on, so that it will leave again. */
  public void resumed(String name) throws IOException {
    put(key('n', "", name), new Use(use(name).departures, null, null));
  }

  public void dismiss(String name, String question) throws IOException {
    Use was = use(name);
    put(key('n', "", name), new Use(was.departures, was.last, question));
  }

  private void addEarlier(String name, FileGeneration read) throws IOException {
    Trail trail = Trail.inNote(read.note());
    for (int depth = 0, page = 0; ; ) {
      byte[] key = key('g', trail.first(depth) + "+" + page, name);
      List<FileGeneration> rows = list(key, FileGeneration[].class);
      if (rows.stream()
          .anyMatch(it -> it.length() == read.length() && it.crc32c() == read.crc32c())) {
        return;
      } else if (rows.size() < PAGE_ROWS) {
        put(key, Stream.concat(rows.stream(), Stream.of(read)).toList());
        return;
      } else if (depth < trail.count()) {
        addCuts(name, trail, depth++);
      } else {
        page++;
      }
    }
  }

  /** An object that is cut in that line lacks the mark by which this generation is found. */
  private void addCuts(String name, Trail trail, int line) throws IOException {
    long end = trail.rows().endOfLines(line + 1);
    for (String sums : trail.rows().sumsOfCutsIn(line)) {
      byte[] key = key('c', trail.first(line) + "+" + sums, name);
      if (end > number(key)) {
        put(key, end);
      }
    }
  }

  /** As {@link Trail#mayBeCutFrom}, for the generations that {@link #earlier} leaves out. */
  public boolean mayBeCutFromEarlier(String name, Trail cut) throws IOException {
    return number(key('c', cut.marks() + "+" + cut.rows().sums(), name)) > cut.covered();
  }

  /** The generations before the last, less many whose trails contradict the file's. */
  public Earlier earlier(String name, Marks file) throws IOException {
    List<FileGeneration> found = new ArrayList<>();
    for (int depth = 0; ; depth++) {
      Trail trail = file.atLeast(depth);
      if (trail.count() < depth) {
        return new Earlier(found, true);
      }
      int pages = 0;
      List<FileGeneration> rows;
      do {
        rows = list(key('g', trail.first(depth) + "+" + pages++, name), FileGeneration[].class);
        found.addAll(rows);
      } while (rows.size() == PAGE_ROWS);
      if (pages == 1) {
        return new Earlier(found, false);
      }
    }
  }

  public void noteName(String fileId, String name) throws IOException {
    if (!name.equals(nameOf(fileId))) {
      put(key('i', fileId, ""), name);
    }
  }

  public @Nullable String nameOf(String fileId) throws IOException {
    return get(key('i', fileId, ""), String.class);
  }

  /** 0 if none was noted. */
  public long archivedUntil(String log) throws IOException {
    return number(key('a', "", log));
  }

  /** 0 if none was noted. */
  public long beginning(String pattern) throws IOException {
    return number(key('b', "", pattern));
  }

  public void noteBeginning(String pattern, long millis) {
    put(key('b', "", pattern), millis);
  }

  public void noteStray(String kind, long millis, Stray verdict) {
    put(key('s', millis, kind), verdict);
  }

  public @Nullable Stray stray(String kind, long millis) throws IOException {
    return get(key('s', millis, kind), Stray.class);
  }

  public void noteTrace(String name, Trace trace) {
    put(key('t', "", name), trace);
  }

  /** Null if the file left before traces were kept. */
  public @Nullable Trace traceOf(String name) throws IOException {
    return get(key('t', "", name), Trace.class);
  }

  public void noteWaiting(String name, List<FileRead> files) {
    put(key('w', "", name), files);
  }

  public List<FileRead> waitingFor(String name) throws IOException {
    return list(key('w', "", name), FileRead[].class);
  }

  public void noteCopy(String gone, String copy) {
    put(key('e', "", gone), copy);
  }

  public @Nullable String copyOf(String gone) throws IOException {
    return get(key('e', "", gone), String.class);
  }

  public void noteAccount(String fileId, Account account) {
    put(key('x', fileId, ""), account);
  }

  public @Nullable Account accountOf(String fileId) throws IOException {
    return get(key('x', fileId, ""), Account.class);
  }

  public void noteBearer(String traits, String fileId) {
    put(key('y', traits, ""), fileId);
  }

  public @Nullable String bearerOf(String traits) throws IOException {
    return get(key('y', traits, ""), String.class);
  }

  /** Lets a file that has gone account for another, and returns false if it already has. */
  public boolean useUp(String fileId) throws IOException {
    boolean fresh = !isUsedUp(fileId);
    if (fresh) {
      put(key('u', fileId, ""), 1);
    }
    return fresh;
  }

  public boolean isUsedUp(String fileId) throws IOException {
    return number(key('u', fileId, "")) > 0;
  }

  public void noteReading(String fileId, FileRead read) {
    put(key('r', fileId, ""), read);
  }

  public @Nullable FileRead readingOf(String fileId) throws IOException {
    return get(key('r', fileId, ""), FileRead.class);
  }

  /**
   * What any task had committed of these files when the attempt began. Ask early in the attempt,
   * since a later commit lets those tasks' objects be collected.
   */
  public List<FileRead> committedReadings(List<String> fileIds) throws IOException {
    List<byte[]> keys = fileIds.stream().map(id -> key('r', id, "")).toList();
    List<FileRead> found = new ArrayList<>();
    for (SnapshotReader task : committed) {
      for (Cell cell : task.getAll(keys)) {
        found.add(Json.parse(requireNonNull(cell.value()), FileRead.class));
      }
    }
    committed = List.of();
    return found;
  }

  /** Ends an epoch. The result completes once the rows so far are durable. */
  public CompletableFuture<LedgerSnapshot> snapshot(
      long epoch,
      List<Question> questions,
      boolean newMeansBatches,
      List<String> uncompared,
      @Nullable String accountedScope) {
    return requireNonNull(state)
        .snapshot(epoch)
        .thenApply(runs ->
            new LedgerSnapshot(
                shareId, runs, questions, newMeansBatches, uncompared, accountedScope));
  }

  private static byte[] key(char kind, Object detail, String name) {
    return (kind + "/" + detail + "/" + name).getBytes(UTF_8);
  }

  private KeyedState select(byte[] key) {
    KeyedState rows = requireNonNull(state);
    rows.select(key, 0, key.length, Keys.hash(key, 0, key.length));
    return rows;
  }

  private <T> @Nullable T get(byte[] key, Class<T> type) throws IOException {
    var value = new ByteReader();
    return select(key).read(value)
        ? Json.parse(Arrays.copyOf(value.array(), value.remaining()), type)
        : null;
  }

  private long number(byte[] key) throws IOException {
    return requireNonNullElse(get(key, Long.class), 0L);
  }

  private <T> List<T> list(byte[] key, Class<T[]> type) throws IOException {
    T[] rows = get(key, type);
    return rows == null ? List.of() : List.of(rows);
  }

  private void put(byte[] key, Object value) {
    byte[] json = Json.bytes(value);
    select(key).write(json, 0, json.length);
  }

  @Override
  public void close() {
    if (state != null) {
      state.close();
    }
  }
}
