package dev.reprise.incident.fetch;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.stored.SliceReader.Segment;
import dev.reprise.replay.verify.WholeHashes;
import dev.reprise.state.Cell;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches what happened to one key, or the part of that which led to one output. */
public final class SliceFetch {
  /** A key with more events than this in an output's epoch is shrunk to so many before it. */
  public static final int EVENTS_BEFORE_AN_OUTPUT = 1000;

  /** An anchor with fewer events than this between it and the output shows too little. */
  private static final int LEAST_EVENTS = 50;

  /** A key in more segments than this is read from an anchor on, instead of whole. */
  private static final int SEGMENTS_OF_A_RARE_KEY = 24;

  /** Even a busy key is read whole if it is in no more segments than this. */
  private static final int SEGMENTS_READ_WHOLE = 4;

  private static final int SEGMENTS_AT_ONCE = 12;
  private static final int SEGMENTS_HELD = 128;
  private static final long SEGMENT_BYTES = 256 << 10;

  private final String pipeline;
  private final String operator;
  private final List<Capture> captures;
  private final Progress progress;
  private final @Nullable BackgroundRead<byte[]> code;

  SliceFetch(String pipeline, String operator, List<Capture> captures, Progress progress) {
    this(pipeline, operator, captures, progress, BackgroundRead.of(captures.getFirst()::code));
  }

  /** Without {@code code}, the bundles lack production's jar. */
  public SliceFetch(
      String pipeline,
      String operator,
      List<Capture> captures,
      Progress progress,
      @Nullable BackgroundRead<byte[]> code) {
    this.pipeline = pipeline;
    this.operator = operator;
    this.captures = captures;
    this.progress = progress;
    this.code = code;
  }

  private byte @Nullable [] jar() throws IOException {
    return code == null ? null : code.get();
  }

  /** Every event of the key in the captures. */
  Contents key(byte[] key, Contents.@Nullable Focus focus, Path file)
      throws IOException, CannotVerify {
    var before = BackgroundRead.of(() -> captures.getFirst().startingCell(operator, key));
    try (var out = new BundleWriter(file)) {
      for (Capture capture : captures) {
        var after = BackgroundRead.of(() -> capture.closingCell(operator, key));
        var reader = new SliceReader(capture, capture.owner(operator, key));
        List<Integer> segments = reader.candidates(key);
        var slice = new KeySlice(reader.opening(), out);
        var steps = ReadAhead.of(segments, SEGMENTS_AT_ONCE, it -> reader.ofKey(it, key).steps());
        for (int done = 1; steps.hasNext(); done++) {
          slice.add(steps.next());
          progress.advanced(
              "reading epoch " + capture.epoch().number(),
              done * SEGMENT_BYTES,
              segments.size() * SEGMENT_BYTES);
        }
        slice.add(List.of(reader.end()));
        slice.close(new Frame.Closing(null, after.get()));
      }
      out.add(before.get());
      out.addAll(captures.getFirst().startingTables(operator));
      Contents contents = contents(key, Contents.Cut.WHOLE_EPOCHS, out.events(), focus);
      if (out.events() == 0) {
        throw new CannotVerify(
            "there is nothing to replay for %s: it had no events, and held %s"
                .formatted(contents.scope(), describer(key).cell(before.get())));
      }
      out.commit(contents, jar());
      return contents;
    }
  }

  private Describer describer(byte[] key) {
    return new Describer(captures.getLast().plan(), captures.getLast().owner(operator, key));
  }

  private Contents contents(
      byte[] key, Contents.Cut cut, long events, Contents.@Nullable Focus focus) {
    return whole(captures.getLast().owner(operator, key))
        .part(describer(key).key(Bytes.of(key)), cut, events)
        .fetchedFor(focus);
  }

  private Contents whole(Plan.Task task) {
    long first = captures.getFirst().epoch().number();
    return Contents.ofTask(pipeline, task, first, captures.getLast().epoch().number(), 0);
  }

  Contents output(OutputId id, Path file) throws IOException, CannotVerify {
    Capture capture = captures.getFirst();
    Plan.Task task = id.task(capture, pipeline);
    var reader = new SliceReader(capture, task);
    Segment segment = reader.ofOutput(id.route(), id.line());
    Event event = segment.events().getFirst();
    var focus = new Contents.Focus(id.toString(), event.number());
    if (event.kind() == Event.Kind.LINE) {
      return line(reader.opening(), segment, whole(task).fetchedFor(focus), file);
    }
    try (var scratch = new Scratch();
        PipelineCode production = Code.of(Objects.requireNonNull(jar()), scratch)) {
      return leadingTo(reader, segment, focus, production, scratch, file);
    }
  }

  /**
   * The epoch of the key whose event ends {@code segment}; of a busy key, what came just before.
   */
  public Contents leadingTo(
      SliceReader reader,
      Segment segment,
      Contents.Focus focus,
      PipelineCode production,
      Scratch scratch,
      Path file)
      throws IOException, CannotVerify {
    byte[] key = segment.events().getLast().key().toArray();
    List<Integer> segments = reader.candidates(key);
    if (isBusy(reader.ofKey(segment.number(), key), segments.size())) {
      var upToIt = segments.stream().filter(number -> number <= segment.number()).toList();
      Path recent = recent(reader, upToIt, key, focus, scratch.file(".bundle"));
      Contents shrunk = recent == null ? null : shrink(recent, production, scratch, file);
      if (shrunk != null) {
        return shrunk;
      }
    }
    Path all = scratch.file(".bundle");
    Contents contents = key(key, focus, all);
    Contents shrunk =
        contents.events() > EVENTS_BEFORE_AN_OUTPUT ? shrink(all, production, scratch, file) : null;
    return shrunk != null ? shrunk : copy(all, file);
  }

  /** Whether a key with these events in one of its segments is worth reading from an anchor on. */
  private static boolean isBusy(Segment one, int segments) {
    return segments > SEGMENTS_OF_A_RARE_KEY
        || (segments > SEGMENTS_READ_WHOLE
            && (long) segments * one.events().size() > EVENTS_BEFORE_AN_OUTPUT);
  }

  private Contents copy(Path from, Path file) throws IOException {
    try (Bundle bundle = Bundle.open(from)) {
      bundle.copyTo(file, jar());
      return bundle.contents();
    }
  }

  /** A source has no state, so one line is all that its output depends on. */
  private Contents line(Frame.Opening opening, Segment segment, Contents task, Path file)
      throws IOException {
    try (var out = new BundleWriter(file)) {
      out.add(opening);
      for (Step step : segment.steps()) {
        if (step.events() > 0) {
          out.add(step);
        }
      }
      out.add(Frame.Closing.EARLY);
      Contents contents = task.part(null, Contents.Cut.SOME_EVENTS, 1);
      out.commit(contents, jar());
      return contents;
    }
  }

  /**
   * The key's events in the last of some segments: from an anchor on, or else from the start.
   *
   * @return null if there are too many of them to hold, and no anchor among them
   */
  private @Nullable Path recent(
      SliceReader reader, List<Integer> numbers, byte[] key, Contents.Focus focus, Path file)
      throws IOException {
    List<Segment> newestFirst = new ArrayList<>();
    var back = ReadAhead.of(numbers.reversed(), SEGMENTS_AT_ONCE, it -> reader.ofKey(it, key));
    Cell start = null;
    long events = 0;
    for (int read = 1; start == null && back.hasNext(); read++) {
      Segment next = back.next();
      if (newestFirst.size() == SEGMENTS_HELD) {
        return null;
      } else if (!next.events().isEmpty()) {
        newestFirst.add(next);
        events += next.events().stream().filter(it -> it.number() <= focus.event()).count();
        start = events >= LEAST_EVENTS ? next.anchor() : null;
      }
      progress.advanced("reading back", read * SEGMENT_BYTES, numbers.size() * SEGMENT_BYTES);
    }
    List<Segment> segments = newestFirst.reversed();
    try (var out = new BundleWriter(file)) {
      var slice = new KeySlice(reader.opening(), out);
      // An anchor has the key's state alone, so tables are brought up to it change by change.
      int first = segments.getFirst().number();
      var earlier = reader.candidates(reader.tables()).stream().filter(it -> it < first).toList();
      for (var steps =
              ReadAhead.of(
                  earlier, SEGMENTS_AT_ONCE, it -> reader.ofKeys(it, reader.tables()).steps());
          steps.hasNext(); ) {
        slice.add(steps.next());
      }
      for (var steps = ReadAhead.of(segments, SEGMENTS_AT_ONCE, Segment::steps);
          steps.hasNext(); ) {
        slice.add(steps.next());
      }
      slice.close(Frame.Closing.EARLY);
      out.add(start == null ? captures.getFirst().startingCell(operator, key) : start);
      out.addAll(captures.getFirst().startingTables(operator));
      out.commit(contents(key, Contents.Cut.SOME_EVENTS, out.events(), focus), null);
    }
    return file;
  }

  /**
   * Writes nothing, and returns null, unless production's code verifies every event. The key's
   * whole epoch is then the evidence, and its replay says where it diverges.
   */
  private @Nullable Contents shrink(Path from, PipelineCode production, Scratch scratch, Path file)
      throws IOException, CannotVerify {
    WholeHashes.Copy verified;
    try (Bundle recorded = Bundle.open(from)) {
      verified = WholeHashes.copy(recorded, production, scratch);
    }
    if (!verified.reproduced()) {
      return null;
    }
    try (Bundle bundle = Bundle.open(verified.file())) {
      long last = Trimmer.placeOfOutput(bundle);
      long first = last + 1 - EVENTS_BEFORE_AN_OUTPUT;
      return Trimmer.trim(bundle, production, scratch, first, last, jar(), file);
    }
  }
}
