package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.engine.record.Bytes;
import dev.reprise.replay.bundle.Counts;
import dev.reprise.replay.bundle.Items;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.CommittedOutput;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Searches a pipeline's committed output for lines, and names each so that it can be fetched. */
public final class Finder {
  /** How rough a time may be. */
  private static final Duration AROUND = Duration.ofMinutes(5);

  private static final int PARTS_AT_ONCE = 8;
  private static final int PIECE_BYTES = 16 << 10;

  /** Small, since the match after another is often near it. */
  private static final int FIRST_PIECE_BYTES = 512;

  /** In more output than this, a whole line is looked up before anything is read through. */
  private static final long BYTES_TO_READ_THROUGH = 16 << 20;

  /**
   * What to look for.
   *
   * @param text bytes that a line must hold, as they stand in the output's files
   * @param at searches the epochs within five minutes of it, nearest first; null searches all that
   *     are retained, newest first
   * @param limit ends the search at so many lines
   */
  public record Query(String text, @Nullable Instant at, int limit) {
    public Query {
      text = text.replaceFirst("\r?\n\\z", "");
      if (text.contains("\n") || limit < 1) {
        throw new IllegalArgumentException(
            "search for part of one line, with a limit of 1 or more");
      }
    }
  }

  /**
   * A line that matched.
   *
   * @param status of its operator's capture: listed, or else gap or pending, which can't be fetched
   * @param time when its epoch was committed
   */
  public record Match(
      String id,
      String operator,
      long epoch,
      String output,
      String status,
      String time,
      String line) {
    @Override
    public String toString() {
      return id + "  " + line + (status.equals("listed") ? "" : "  (" + status + ")");
    }
  }

  /**
   * How a search ended.
   *
   * @param limited whether it stopped at the limit, so that more lines may match
   * @param notes what could not be searched or fetched
   */
  public record Summary(long matches, int epochs, boolean limited, List<String> notes) {
    @Override
    public String toString() {
      String counts = Counts.of(matches, "line") + " in " + Counts.of(epochs, "epoch");
      return (counts + (limited ? "; stopped at the limit" : "") + "\n" + String.join("\n", notes))
          .strip();
    }
  }

  private final Archive archive;
  private final Query query;
  private final Consumer<Match> found;
  private final List<String> notes = new ArrayList<>();
  private final Queue<ByteWriter> buffers = new ConcurrentLinkedQueue<>();
  private final String needle;
  private long matches;

  private Finder(Archive archive, Query query, Consumer<Match> found) {
    this.archive = archive;
    this.query = query;
    this.found = found;
    this.needle = new String(query.text.getBytes(UTF_8), ISO_8859_1);
  }

  /** Passes on each match as it is found, on the calling thread. */
  public static Summary find(Store store, String pipeline, Query query, Consumer<Match> found)
      throws CannotVerify {
    try {
      return new Finder(Archive.open(store, pipeline), query, found).search();
    } catch (IOException | Malformed e) {
      throw new CannotVerify(e);
    }
  }

  private Summary search() throws IOException, CannotVerify {
    List<Epoch> epochs = epochs();
    long bytes = epochs.stream().mapToLong(epoch -> epoch.sizes().outputBytes()).sum();
    try (var output = new CommittedOutput(archive)) {
      if (bytes > BYTES_TO_READ_THROUGH && query.text.startsWith("{") && query.text.endsWith("}")) {
        int searched = lookUp(output, epochs);
        if (matches > 0) {
          notes.add(
              "The index had this whole line, so the search ended there; to read all the output,"
                  + " give part of it.");
          return new Summary(matches, searched, matches == query.limit, notes);
        }
      }
      return readThrough(output, epochs);
    }
  }

  /** Stops at the first captured epoch that has the line, and returns how many it tried. */
  private int lookUp(CommittedOutput output, List<Epoch> epochs) throws IOException {
    int searched = 0;
    for (Epoch epoch : epochs) {
      if (matches == 0 && !epoch.operators().isEmpty()) {
        try {
          search(epoch, output.mayHave(epoch, query.text));
          searched++;
        } catch (NoSuchFileException e) {
          notes.add(gone(epoch, e));
        }
      }
    }
    return searched;
  }

  private Summary readThrough(CommittedOutput output, List<Epoch> epochs)
      throws IOException, CannotVerify {
    int searched = 0;
    notes.clear();
    for (Epoch epoch : epochs) {
      if (matches < query.limit) {
        try {
          search(epoch, output.all(epoch));
          searched++;
        } catch (NoSuchFileException e) {
          notes.add(gone(epoch, e));
        }
      }
    }
    if (matches == 0 && !notes.isEmpty()) {
      throw new CannotVerify("no line matched, but " + String.join("; ", notes));
    }
    return new Summary(matches, searched, matches == query.limit, notes);
  }

  private static String gone(Epoch epoch, NoSuchFileException missing) {
    return "epoch %s was not searched: %s is gone".formatted(epoch.number(), missing.getFile());
  }

  private List<Epoch> epochs() throws CannotVerify {
    List<Epoch> retained =
        archive.history().epochs().reversed().stream()
            .filter(epoch -> epoch.status() != Epoch.Status.EXPIRED)
            .toList();
    Instant at = query.at;
    if (at == null) {
      return retained;
    }
    List<Epoch> near =
        retained.stream()
            .filter(epoch -> distance(epoch, at) <= AROUND.toMillis())
            .sorted(Comparator.comparingLong(epoch -> distance(epoch, at)))
            .toList();
    if (near.isEmpty()) {
      throw new CannotVerify(
          "%s has no output within five minutes of %s: it has expired, or the pipeline was not running. %s"
              .formatted(archive.pipeline(), at, archive.nearest(at)));
    }
    return near;
  }

  private static long distance(Epoch epoch, Instant at) {
    long millis = at.toEpochMilli();
    return Math.max(0, Math.max(epoch.startMillis() - millis, millis - epoch.commitMillis()));
  }

  private void search(Epoch epoch, List<CommittedOutput.Lines> parts) throws IOException {
    int wanted = (int) (query.limit - matches);
    var results = ReadAhead.of(parts, PARTS_AT_ONCE, part -> scan(epoch, part, wanted));
    while (matches < query.limit && results.hasNext()) {
      for (Match match : results.next()) {
        if (matches < query.limit) {
          report(match);
        }
      }
    }
  }

  private void report(Match match) {
    matches++;
    found.accept(match);
    if (match.status.equals("gap")) {
      String note =
          "epoch %s is a gap for %s. %s"
              .formatted(match.epoch, match.operator, archive.nearest(match.epoch, match.operator));
      if (!notes.contains(note)) {
        notes.add(note);
      }
    }
  }

  private List<Match> scan(Epoch epoch, CommittedOutput.Lines part, int wanted) throws IOException {
    ByteWriter buffer = Objects.requireNonNullElseGet(buffers.poll(), ByteWriter::new);
    Bytes bytes = part.bytes().read(buffer);
    byte[] array = bytes.array();
    List<Match> hits = new ArrayList<>();
    long line = part.firstLine();
    int counted = bytes.from();
    int at = indexOf(array, counted, bytes.to());
    while (at >= 0 && hits.size() < wanted) {
      int start = at;
      while (start > counted && array[start - 1] != '\n') {
        start--;
      }
      int end = endOfLine(array, at, bytes.to());
      line += new Items(new Bytes(array, counted, start), true).skip(Long.MAX_VALUE);
      hits.add(match(epoch, part, line, new String(array, start, end - 1 - start, UTF_8)));
      counted = start;
      at = indexOf(array, end, bytes.to());
    }
    buffers.add(buffer);
    return hits;
  }

  /**
   * Where the text next is in whole lines, or -1. Latin-1 makes each byte a character, which lets
   * the JDK's vectorised search do the work, on pieces that stay in the cache.
   */
  private int indexOf(byte[] array, int from, int to) {
    for (int start = from, size = FIRST_PIECE_BYTES; start < to; size = PIECE_BYTES) {
      int end = endOfLine(array, start + Math.min(size, to - start - 1), to);
      int at = new String(array, start, end - start, ISO_8859_1).indexOf(needle);
      if (at >= 0) {
        return start + at;
      }
      start = end;
    }
    return -1;
  }

  /** The place after the line feed that ends the line at {@code at}. */
  private static int endOfLine(byte[] array, int at, int to) {
    var lines = new Items(new Bytes(array, at, to), true);
    lines.skip(1);
    return lines.position();
  }

  private static Match match(Epoch epoch, CommittedOutput.Lines part, long line, String text) {
    String operator = part.operator();
    var id =
        new OutputId(operator, part.task(), epoch.attempt(), epoch.number(), part.route(), line);
    String status =
        epoch.operators().contains(operator)
            ? "listed"
            : epoch.status() == Epoch.Status.PENDING ? "pending" : "gap";
    String time = Instant.ofEpochMilli(epoch.commitMillis()).toString();
    return new Match(id.toString(), operator, epoch.number(), part.output(), status, time, text);
  }
}
