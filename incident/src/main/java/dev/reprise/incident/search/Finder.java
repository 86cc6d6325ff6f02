package dev.reprise.incident.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Span;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.describe.MessageTrees;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.CommittedOutput;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Parallel;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Searches a pipeline's committed output, or its captured input, and names each match for ever. */
public final class Finder {
  private static final int EPOCHS_AT_ONCE = 64;

  /** Where every epoch is small, a search is all round trips. */
  private static final int SMALL_EPOCHS_AT_ONCE = 192;

  private static final int SMALL_SCANS_AT_ONCE = 512;

  /** Enough for a batch of small epochs, whose parts share objects. */
  private static final long REMEMBERED_BYTES = 16 << 20;

  /** Small epochs are searched together, so that their reads overlap. */
  private static final int SCANS_A_BATCH = 1024;

  private static final long SMALL_EPOCH_BYTES = 1 << 20;
  private static final long BYTES_AT_ONCE = 128 << 20;
  private static final int LEAST_SCANS_AT_ONCE = 8;
  private static final int LEAST_CANDIDATES_AT_ONCE = 3;
  private static final int MOST_SCANS_AT_ONCE = 64;

  /** In more output than this, a whole line is looked up before anything is read through. */
  private static final long BYTES_TO_READ_THROUGH = 16 << 20;

  /**
   * What to look for. A match has all that is given.
   *
   * @param text what a line must hold, letter for letter; may be empty
   * @param orEscaped lets the text also match as a string of JSON would hold it
   * @param key searches this key's records and timers, and not output
   * @param inputs searches what the sources read, or what {@code operator} was sent, and not output
   * @param operator searches this one alone
   * @param limit ends the search at so many matches
   */
  public record Query(
      String text,
      boolean orEscaped,
      List<SearchTerms.Field> fields,
      @Nullable String key,
      boolean inputs,
      @Nullable String operator,
      Span span,
      int limit) {
    public Query {
      text = text.replaceFirst("\r?\n\\z", "");
      if (text.contains("\n") || limit < 1) {
        throw new IllegalArgumentException(
            "search for part of one line, with a limit of 1 or more");
      }
    }

    /** One with a text that is taken as it is, and a value for each of some fields. */
    public Query(
        String text,
        Map<String, String> fields,
        @Nullable String key,
        boolean inputs,
        @Nullable String operator,
        Span span,
        int limit) {
      this(text, false, SearchTerms.Field.of(fields), key, inputs, operator, span, limit);
    }

    /** Text in the output, within five minutes of {@code at}, or at any time if that is null. */
    public Query(String text, @Nullable Instant at, int limit) {
      this(text, Map.of(), null, false, null, Span.around(at, Span.AROUND), limit);
    }
  }

  /**
   * An output line or an event that matched.
   *
   * @param output where the line went; of an event, where its outputs did, with commas between
   * @param status of its operator's capture: listed, or else gap or pending, which can't be fetched
   * @param time when its epoch was committed
   * @param line of an event, its input
   */
  public record Match(
      String id,
      String operator,
      long epoch,
      String output,
      String status,
      String time,
      String line) {
    static Match of(Object id, Epoch epoch, String operator, String output, String line) {
      String status =
          epoch.operators().contains(operator)
              ? "listed"
              : epoch.status() == Epoch.Status.PENDING ? "pending" : "gap";
      String time = Instant.ofEpochMilli(epoch.commitMillis()).toString();
      return new Match(id.toString(), operator, epoch.number(), output, status, time, line);
    }

    @Override
    public String toString() {
      String gave =
          EventId.parse(id) == null ? "" : "  -> " + (output.isEmpty() ? "no output" : output);
      return id
          + "  "
          + MessageTrees.shown(line)
          + gave
          + (status.equals("listed") ? "" : "  (" + status + ")");
    }
  }

  /**
   * How a search ended.
   *
   * @param limited whether it stopped at the limit, so that more lines may match
   * @param complete whether all that was asked for could be searched. If not, having no match does
   *     not show that there is none
   * @param notes what could not be searched or fetched
   */
  public record Summary(
      long matches, int epochs, boolean limited, boolean complete, List<String> notes) {
    @Override
    public String toString() {
      String counts =
          matches == 0 && !complete
              ? "Cannot tell: nothing matched in what could be searched."
              : (matches == 1 ? "1 match" : String.format(Locale.ROOT, "%,d matches", matches))
                  + " in "
                  + Plurals.of(epochs, "epoch");
      return (counts + (limited ? "; stopped at the limit" : "") + "\n" + String.join("\n", notes))
          .strip();
    }
  }

  /** A piece of one epoch that is searched on one thread. It may give more than is wanted. */
  @FunctionalInterface
  interface Scan {
    List<Match> run(int wanted) throws IOException;
  }

  private record Planned(Epoch epoch, Scan scan) {}

  private final Archive archive;
  private final Query query;
  private final Consumer<Match> found;
  private final Progress progress;
  private final SearchTerms terms;
  private final List<String> notes = new ArrayList<>();

  /** The gaps that have matches, by their operator and the captures around them. */
  private final Map<String, SortedSet<Long>> gaps = new LinkedHashMap<>();

  private final Queue<ByteWriter> buffers = new ConcurrentLinkedQueue<>();
  private Unsearched unsearched = new Unsearched();
  private long matches;

  private Finder(Archive archive, Query query, Consumer<Match> found, Progress progress) {
    this.archive = archive;
    this.query = query;
    this.found = found;
    this.progress = progress;
    this.terms = new SearchTerms(query.text, query.orEscaped, query.fields);
  }

  /** Passes on each match as it is found, on the calling thread. */
  public static Summary find(Store store, String pipeline, Query query, Consumer<Match> found)
      throws CannotVerify {
    return find(store, pipeline, query, found, Progress.NONE);
  }

  public static Summary find(
      Store store, String pipeline, Query query, Consumer<Match> found, Progress progress)
      throws CannotVerify {
    return find(store, pipeline, query, found, progress, Long.MAX_VALUE);
  }

  private static Summary find(
      Store store,
      String pipeline,
      Query query,
      Consumer<Match> found,
      Progress progress,
      long lastEpoch)
      throws CannotVerify {
    try {
      return new Finder(
              Archive.open(store, pipeline).remembering(REMEMBERED_BYTES), query, found, progress)
          .searchUpTo(lastEpoch);
    } catch (IOException | Malformed e) {
      throw new CannotVerify(e);
    }
  }

  /** Leaves out later epochs, so that the same search finds the same matches first. */
  public static Summary findUpTo(
      long lastEpoch, Store store, String pipeline, Query query, Consumer<Match> found)
      throws CannotVerify {
    return find(store, pipeline, query, found, Progress.NONE, lastEpoch);
  }

  private Summary searchUpTo(long lastEpoch) throws IOException, CannotVerify {
    if (query.key != null) {
      new TypedKey(query.key).check(KeyLookup.plans(archive), query.operator);
    } else {
      TypedKey.having(KeyLookup.plans(archive), query.operator);
    }
    List<Epoch> epochs =
        query.span.epochs(archive, notes).stream().filter(it -> it.number() <= lastEpoch).toList();
    int searched;
    if (query.key == null && !query.inputs) {
      searched = searchOutput(epochs);
    } else {
      var events = new EventSearch(archive, query, terms, unsearched);
      searched = search(epochs, events::scans, Epoch.Sizes::logBytes, false);
      unsearched.addGaps(archive.history(), epochs.subList(0, searched), events::searches);
    }
    if (query.key != null && matches == 0) {
      new TypedKey(query.key).checkAbsence(KeyLookup.plans(archive), query.operator);
    }
    boolean limited = matches == query.limit;
    if (!limited) {
      unsearched.addExpired(archive.history(), query.span.fromMillis(), query.span.toMillis());
    }
    gaps.forEach((around, numbers) ->
        notes.add(
            numbers.size() == 1
                ? "epoch %s is a gap for %s".formatted(numbers.first(), around)
                : "epochs %s to %s are gaps for %s"
                    .formatted(numbers.first(), numbers.last(), around)));
    List<String> missed = unsearched.notes();
    notes.addAll(missed);
    return new Summary(matches, searched, limited, missed.isEmpty(), notes);
  }

  private int searchOutput(List<Epoch> epochs) throws IOException {
    long bytes = epochs.stream().mapToLong(epoch -> epoch.sizes().outputBytes()).sum();
    try (var output = new CommittedOutput(archive)) {
      if (bytes > BYTES_TO_READ_THROUGH && query.text.startsWith("{") && query.text.endsWith("}")) {
        List<Epoch> listed = epochs.stream().filter(it -> !it.operators().isEmpty()).toList();
        int searched =
            search(
                listed,
                epoch ->
                    scans(
                        epoch,
                        parts(
                            epoch,
                            isSmall(epoch)
                                ? output.all(epoch)
                                : output.mayHave(epoch, query.text))),
                Epoch.Sizes::outputBytes,
                true);
        if (matches > 0) {
          notes.add(
              "The index had this whole line, so the search ended there; to read all the output,"
                  + " give part of it.");
          return searched;
        }
        unsearched = new Unsearched();
      }
      var swept = new GapOutput(archive, output);
      return search(
          epochs,
          epoch ->
              scans(
                  epoch,
                  epoch.commitChange() == 0
                      ? swept.all(epoch, unsearched)
                      : parts(epoch, output.all(epoch))),
          Epoch.Sizes::outputBytes,
          false);
    }
  }

  private List<OutputPart> parts(Epoch epoch, List<CommittedOutput.Lines> lines) {
    Plan plan = archive.history().version(epoch.attempt()).plan();
    return lines.stream().map(it -> OutputPart.of(epoch, plan, it)).toList();
  }

  /** Whether reading an epoch's output through takes less than asking its logs' indexes. */
  private static boolean isSmall(Epoch epoch) {
    return epoch.sizes().outputBytes() < SMALL_EPOCH_BYTES;
  }

  /**
   * Searches epochs in order, and returns how many it came to.
   *
   * @param size about how many bytes an epoch's scans read
   * @param firstOnly whether to stop after the first batch of epochs that has a match
   */
  private int search(
      List<Epoch> epochs,
      Parallel.Call<Epoch, List<Scan>> plan,
      ToLongFunction<Epoch.Sizes> size,
      boolean firstOnly)
      throws IOException {
    // The filters of one large epoch are enough to fill a slow link.
    long logBytes = epochs.stream().mapToLong(it -> it.sizes().logBytes()).max().orElse(0);
    boolean small = logBytes < SMALL_EPOCH_BYTES && epochs.stream().allMatch(Finder::isSmall);
    int most = small ? SMALL_EPOCHS_AT_ONCE : EPOCHS_AT_ONCE;
    int width = firstOnly ? Math.clamp(BYTES_AT_ONCE * 8 / (logBytes + 1), 1, most) : most;
    var planned = ReadAhead.of(epochs, width, epoch -> unlessGone(epoch, () -> plan.apply(epoch)));
    for (int next = 0; next < epochs.size(); ) {
      List<Planned> batch = new ArrayList<>();
      long largest = 1;
      int first = next;
      while (next < epochs.size()
          && batch.size() < (firstOnly && !isSmall(epochs.get(next)) ? 1 : SCANS_A_BATCH)
          && next - first < most) {
        Epoch epoch = epochs.get(next++);
        List<Scan> scans = planned.next();
        scans.forEach(scan -> batch.add(new Planned(epoch, scan)));
        largest = Math.max(largest, size.applyAsLong(epoch.sizes()) / Math.max(1, scans.size()));
      }
      int wanted = (int) (query.limit - matches);
      // Most of a filter's candidates are wrong, and on a slow link they would delay the right one.
      int least = firstOnly ? LEAST_CANDIDATES_AT_ONCE : LEAST_SCANS_AT_ONCE;
      int atOnce =
          Math.clamp(
              BYTES_AT_ONCE / largest, least, small ? SMALL_SCANS_AT_ONCE : MOST_SCANS_AT_ONCE);
      var results =
          ReadAhead.of(batch, atOnce, it -> unlessGone(it.epoch, () -> it.scan.run(wanted)));
      for (Planned each : batch) {
        results.next().stream().limit(query.limit - matches).forEach(this::report);
        int reached = first + epochs.subList(first, next).indexOf(each.epoch);
        if (matches == query.limit) {
          return reached + 1;
        }
        progress.counted("searching epochs", reached, epochs.size());
      }
      if (firstOnly && matches > 0) {
        return next;
      }
    }
    return epochs.size();
  }

  private <T> List<T> unlessGone(Epoch epoch, BackgroundRead.Read<List<T>> read)
      throws IOException {
    try {
      return read.read();
    } catch (NoSuchFileException e) {
      unsearched.add(
          epoch,
          epoch.operators().isEmpty()
              ? OutputPart.OUT_OF_REACH
              : "as the store no longer has all of the capture");
      return List.of();
    }
  }

  private void report(Match match) {
    matches++;
    found.accept(match);
    if (match.status.equals("gap")) {
      gaps.computeIfAbsent(
              match.operator + ". " + archive.nearest(match.epoch, match.operator),
              _ -> new TreeSet<>())
          .add(match.epoch);
    }
  }

  private List<Scan> scans(Epoch epoch, List<OutputPart> parts) {
    return parts.stream()
        .filter(part -> query.operator == null || part.operator().equals(query.operator))
        .<Scan>map(part -> wanted -> scan(epoch, part, wanted))
        .toList();
  }

  private List<Match> scan(Epoch epoch, OutputPart part, int wanted) throws IOException {
    CsvTrees csv =
        !query.fields.isEmpty()
                && part.encoding() instanceof Encoding.Csv(char separator, String header, _)
                && header != null
            ? new CsvTrees(separator, header)
            : null;
    String unreadable = csv == null ? terms.cannotRead(part.encoding(), false) : null;
    if (unreadable != null) {
      unsearched.add(epoch, "as the output %s %s".formatted(part.output(), unreadable));
    }
    ByteWriter buffer = Objects.requireNonNullElseGet(buffers.poll(), ByteWriter::new);
    Bytes bytes = part.bytes().read(buffer);
    byte[] array = bytes.array();
    List<Match> hits = new ArrayList<>();

    LongFunction<String> ids = null;
    long line = 0;
    int counted = bytes.from();
    int at = terms.indexOf(array, counted, bytes.to());
    while (at >= 0 && hits.size() < wanted) {
      int start = at;
      while (start > counted && array[start - 1] != '\n') {
        start--;
      }
      int end = new ItemCursor(new Bytes(array, at, bytes.to()), true).next().to();
      String text = new String(array, start, end - 1 - start, UTF_8);
      if (terms.matches(text, csv == null ? MessageTrees::decoded : csv::of)) {
        line += new ItemCursor(new Bytes(array, counted, start), true).skip(Long.MAX_VALUE);
        counted = start;
        ids = ids == null ? part.ids().read() : ids;
        hits.add(Match.of(ids.apply(line), epoch, part.operator(), part.output(), text));
      }
      at = terms.indexOf(array, end, bytes.to());
    }
    buffers.add(buffer);
    return hits;
  }
}
