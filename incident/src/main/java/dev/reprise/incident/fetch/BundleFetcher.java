package dev.reprise.incident.fetch;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.reprise.capture.log.CrashEvidence;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.InputPlaces;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.UnsignedMarks;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.DroppedBytes;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.replay.stored.TouchedKeys;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.state.Cell;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Cuts self-contained bundles out of a pipeline's captures. */
public final class BundleFetcher {
  /**
   * A bundle that was written.
   *
   * @param taken null unless it is a chain
   * @param limits where a chain stops short, and why
   * @param mayLackDraws whether production's code failed to replay, and so to tell the random
   *     values that the events drew
   */
  public record Fetched(
      String file,
      String scope,
      long events,
      long bytes,
      @Nullable ChainCensus taken,
      List<String> limits,
      boolean mayLackDraws) {
    public static Fetched of(Path file, Contents contents) throws IOException {
      return of(file, contents, false);
    }

    private static Fetched of(Path file, Contents contents, boolean mayLackDraws)
        throws IOException {
      return new Fetched(
          file.toString(),
          contents.scope(),
          contents.events(),
          Files.size(file),
          contents.chain() == null ? null : ChainCensus.of(file),
          contents.chain() == null ? List.of() : contents.chain().limits(),
          mayLackDraws);
    }

    private Fetched resized(long length) {
      return new Fetched(file, scope, events, length, taken, limits, mayLackDraws);
    }

    @Override
    public String toString() {
      return "%s: %s (%s, %s)"
              .formatted(file, scope, Plurals.of(events, "event"), Plurals.of(bytes, "byte"))
          + (taken == null ? "" : "\n" + taken);
    }
  }

  /** A chain goes over its epochs once for each operator. */
  private static final long REMEMBERED_BYTES = 512 << 20;

  /** To read an epoch takes about as long as to read and replay so many events. */
  private static final long EVENTS_FOR_AN_EPOCH = 500;

  private final Archive archive;
  private final Path file;
  private final Progress progress;

  // What is being read, for the message if it disappears.
  private String operator = "";
  private long epoch;

  private BundleFetcher(Archive archive, Path file, Progress progress) {
    this.archive = archive;
    this.file = file;
    this.progress = progress;
  }

  /**
   * Writes {@code file}, whole or not at all.
   *
   * @throws IllegalArgumentException if the selection names something that never existed
   * @throws CannotVerify if any of it is in a gap, has expired, or is missing or damaged
   */
  public static Fetched fetch(
      Store store, String pipeline, Selection selection, Path file, Progress progress)
      throws CannotVerify {
    try {
      return fetch(Archive.open(store, pipeline), selection, file, progress);
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  /** Fetches a chain of a given number of epochs, as {@link WideChains#fetch} asks. */
  public static void fetchIfSmall(
      Archive archive, Selection.Chain chain, long mostEvents, Path file, Progress progress)
      throws CannotVerify {
    long middle = EventId.of(new Contents.Focus(chain.id(), 0)).epoch();
    int reach = Objects.requireNonNull(chain.epochs());
    long last = EventId.parse(chain.id()) == null ? middle : middle + reach;
    long cost =
        archive.history().epochs().stream()
            .filter(it -> it.number() >= middle - reach && it.number() <= last)
            .mapToLong(it -> EVENTS_FOR_AN_EPOCH + it.sizes().events())
            .sum();
    if (cost > mostEvents) {
      throw new CannotVerify("they are too many to read unasked");
    }
    fetch(archive, chain, file, progress);
  }

  public static Fetched fetch(Archive archive, Selection selection, Path file, Progress progress)
      throws CannotVerify {
    try {
      Fetched fetched =
          selection instanceof Selection.Task
              ? Fetched.of(file, new BundleFetcher(archive, file, progress).fetch(selection))
              : fetchWithoutSeeds(archive, selection, file, progress);
      return addInputs(archive, file) ? fetched.resized(Files.size(file)) : fetched;
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new CannotVerify(e);
    }
  }

  /** Returns whether the bundle is a script's, and so has been given its inputs' places. */
  private static boolean addInputs(Archive archive, Path file) throws IOException {
    try (Bundle bundle = Bundle.open(file)) {
      Contents contents = bundle.contents();
      History history = archive.history();
      var inputs =
          InputPlaces.of(
              history
                  .epoch(contents.lastEpoch())
                  .map(it -> history.version(it.attempt()))
                  .orElse(history.version()),
              contents.chain() == null
                  ? List.of(contents.operator())
                  : contents.chain().operators());
      if (!inputs.isEmpty()) {
        bundle.copyWith(file, bundle.jars(), inputs);
      }
      return !inputs.isEmpty();
    }
  }

  private static Fetched fetchWithoutSeeds(
      Archive archive, Selection selection, Path file, Progress progress)
      throws IOException, CannotVerify {
    new BundleWriter(file).close(); // Refuses a bad path before the work.
    try (var scratch = new Scratch()) {
      Path seeded = scratch.file(".bundle");
      Contents contents = new BundleFetcher(archive, seeded, progress).fetch(selection);
      try (Bundle bundle = Bundle.open(seeded)) {
        boolean complete = Seeds.copyWithout(bundle, file, scratch);
        return Fetched.of(file, contents, !complete);
      }
    }
  }

  private Contents fetch(Selection selection) throws IOException, CannotVerify {
    try {
      return switch (selection) {
        case Selection.Task task ->
            task(captures(task.operator(), task.firstEpoch(), task.lastEpoch()), task.index());
        case Selection.Key key ->
            key(captures(key.operator(), key.firstEpoch(), key.lastEpoch()), key.key());
        case Selection.Output output ->
            output(OutputId.parse(RepairedLines.original(archive, output.id())));
        case Selection.Chain chain ->
            ChainFetch.fetch(
                archive.remembering(REMEMBERED_BYTES),
                new Selection.Chain(
                    RepairedLines.original(archive, chain.id()), chain.epochs(), chain.width()),
                file,
                progress);
        case Selection.Crash _ -> crash();
      };
    } catch (NoSuchFileException e) {
      throw epoch == 0 ? e : archive.explain(e, epoch, operator);
    }
  }

  /** The first epoch of a range is the one that expires first. */
  private List<Capture> captures(String name, long first, long last) throws IOException {
    if (first > last) {
      throw new IllegalArgumentException("the epochs " + first + ".." + last + " run backwards");
    }
    operator = name;
    epoch = first;
    List<Capture> captures = new ArrayList<>();
    for (long number = first; number <= last; number++) {
      captures.add(archive.capture(number, name));
      if (!captures.getLast().runsSameCodeAs(captures.getFirst())) {
        throw new IllegalArgumentException(
            "the pipeline's code changed at epoch " + number + "; fetch each side on its own");
      }
    }
    return captures;
  }

  private Contents task(List<Capture> captures, int index) throws IOException {
    Capture first = captures.getFirst();
    List<Plan.Task> tasks = first.plan().tasks(operator);
    if (index < 0 || index >= tasks.size()) {
      throw new IllegalArgumentException(
          "%s has tasks 0 to %s in epoch %s".formatted(operator, tasks.size() - 1, epoch));
    }
    Plan.Task task = tasks.get(index);
    long total = 0;
    for (Capture capture : captures) {
      if (capture.plan().operator(operator).parallelism() != tasks.size()) {
        throw new IllegalArgumentException(
            "the pipeline was rescaled at epoch %s, so no task spans it; a --key can"
                .formatted(capture.epoch().number()));
      }
      total += capture.log(task).rawBytes();
    }
    var code = BackgroundRead.of(first::code);
    var touched = new TouchedKeys(first, task);
    try (var out = new BundleWriter(file)) {
      long done = 0;
      for (Capture capture : captures) {
        var tape = new StoredTape(capture, task, true);
        var dropped = new DroppedBytes(capture, task);
        for (Frame frame; (frame = tape.next()) != null; ) {
          out.add(frame instanceof Step step ? dropped.restore(step) : frame);
          touched.note(frame);
          progress.advanced("reading the log of " + task, done + tape.position(), total);
        }
        done += tape.position();
      }
      out.addAll(first.startingTables(operator));
      touched.copyCells(out, (read, all) -> progress.advanced("reading state", read, all));
      long last = captures.getLast().epoch().number();
      var contents = Contents.ofTask(archive.pipeline(), task, epoch, last, out.events());
      out.commit(contents, code.get());
      return contents;
    }
  }

  private Contents key(List<Capture> captures, String typed) throws IOException, CannotVerify {
    String schema = captures.getFirst().plan().operator(operator).keySchema();
    if (schema == null) {
      throw new IllegalArgumentException(operator + " is a source and has no keys; give a --task");
    }
    byte[] key =
        SchemaJson.encode(
            UnsignedMarks.of(captures.getFirst().plan().operators()).parse(schema), typed);
    var slices = new SliceFetch(archive.pipeline(), operator, captures, progress);
    try {
      return slices.key(key, null, file);
    } catch (CannotVerify noEvents) {
      return slices.key(storedForm(captures, typed).orElseThrow(() -> noEvents), null, file);
    }
  }

  /** The first of a typed key's forms that has an event. */
  private Optional<byte[]> storedForm(List<Capture> captures, String typed) throws IOException {
    List<byte[]> forms = new TypedKey(typed).formsIn(captures.getFirst().plan().operator(operator));
    for (Capture capture : forms.size() > 1 ? captures : List.<Capture>of()) {
      var byTask =
          forms.stream()
              .collect(
                  groupingBy(
                      it -> capture.owner(operator, it),
                      LinkedHashMap::new,
                      mapping(Bytes::of, toSet())));
      for (var own : byTask.entrySet()) {
        var reader = new SliceReader(capture, own.getKey());
        for (int segment : reader.candidates(own.getValue())) {
          List<Event> events = reader.ofKeys(segment, own.getValue()).events();
          if (!events.isEmpty()) {
            return Optional.of(events.getFirst().key().toArray());
          }
        }
      }
    }
    return Optional.empty();
  }

  private Contents output(OutputId id) throws IOException, CannotVerify {
    archive.checkCommitted(id.toString(), id.attempt(), id.epoch());
    List<Capture> capture = captures(id.operator(), id.epoch(), id.epoch());
    return new SliceFetch(archive.pipeline(), operator, capture, progress).output(id, file);
  }

  private Contents crash() throws IOException, CannotVerify {
    List<Crash> crashes = archive.history().crashes();
    Crash last =
        crashes.reversed().stream()
            .filter(crash -> crash.evidence() != null)
            .findFirst()
            .orElseThrow(() ->
                new CannotVerify(
                    archive.pipeline()
                        + " has no retained crash that its code or its input caused"));
    var version = archive.history().version(last.attempt());
    var crash =
        CrashEvidence.decode(
            Checked.read(archive.store(), Objects.requireNonNull(last.evidence())));
    if (!(new LogReader(new ByteArrayInputStream(crash.cause())).next()
        instanceof LogEntry.Cause cause)) {
      throw new Damaged("the evidence of the crash holds no event");
    }
    var opening = new Frame.Opening(crash.header(), version.plan());
    Cell cell = crash.cell();
    try (var out = new BundleWriter(file)) {
      Bytes told = crash.readings() == null ? Bytes.EMPTY : Bytes.of(crash.readings());
      var result = new LogEntry.Result(crash.header().emittedWatermark(), Trace.EMPTY, told);
      out.add(opening);
      out.add(new Step(crash.event(), 0, List.of(), cause, result, List.of()));
      out.add(Frame.Closing.EARLY);
      if (cell != null) {
        out.add(cell);
      }
      out.addAll(Objects.requireNonNullElse(crash.tables(), List.of()));
      var contents =
          new Contents(
              archive.pipeline(),
              last.operator(),
              last.task(),
              crash.header().epoch(),
              crash.header().epoch(),
              cell == null
                  ? null
                  : new Describer(opening.plan(), opening.task()).key(Bytes.of(cell.key())),
              Contents.Cut.SOME_EVENTS,
              1,
              null,
              new Contents.Thrown(crash.exception(), crash.message()));
      out.commit(contents, Checked.read(archive.store(), version.submission().code()));
      return contents;
    }
  }
}
