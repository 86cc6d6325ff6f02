package dev.reprise.replay;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.record.Bytes;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.store.Ahead;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches what happened to one key, or the part of that which led to one output. */
record SliceFetch(String pipeline, String operator, Path file, Progress progress) {
  /** A key with more events than this in an output's epoch is shrunk to so many before it. */
  static final int EVENTS_BEFORE_AN_OUTPUT = 1000;

  Contents key(List<Capture> captures, byte[] key) throws IOException, CannotVerify {
    return slice(captures, key, null, Ahead.of(captures.getFirst()::code));
  }

  Contents output(Capture capture, OutputId id) throws IOException, CannotVerify {
    List<Plan.Task> tasks = capture.plan().tasks(operator);
    if (id.task() >= tasks.size()
        || id.line()
            >= capture.staged(tasks.get(id.task()), id.route()).stream()
                .mapToLong(StagedPart::lines)
                .sum()) {
      throw new IllegalArgumentException(pipeline + " has no output " + id);
    }
    var code = Ahead.of(capture::code);
    Plan.Task task = tasks.get(id.task());
    List<Plan.Route> routes = capture.plan().routes(task);
    var tape = new StoredTape(capture, task, true);
    var opening = (Frame.Opening) tape.next();
    long line = 0;
    while (opening != null && tape.next() instanceof Step step) {
      for (Event event : step.split(routes)) {
        for (LogEntry.Output output : event.outputs()) {
          if (output.route() == id.route() && line++ == id.line()) {
            var focus = new Contents.Focus(id.toString(), event.number());
            return event.kind() == Event.Kind.LINE
                ? line(opening, step.only(List.of(event)), focus, code)
                : shrink(slice(List.of(capture), event.key().toArray(), focus, code), focus, code);
          }
        }
      }
    }
    throw new CannotVerify("no event in the log of " + task + " gave the output " + id);
  }

  /** A source has no state, so one line is all that its output depends on. */
  private Contents line(Frame.Opening opening, Step step, Contents.Focus focus, Ahead<byte[]> code)
      throws IOException {
    try (var out = new BundleWriter(file)) {
      out.add(opening);
      out.add(step);
      out.add(Frame.Closing.EARLY);
      long epoch = opening.header().epoch();
      int task = opening.header().task();
      var contents =
          new Contents(
              pipeline,
              operator,
              task,
              epoch,
              epoch,
              null,
              Contents.Cut.SOME_EVENTS,
              1,
              focus,
              null);
      out.commit(contents, code.get());
      return contents;
    }
  }

  private Contents slice(
      List<Capture> captures, byte[] key, Contents.@Nullable Focus focus, Ahead<byte[]> code)
      throws IOException, CannotVerify {
    Capture first = captures.getFirst();
    var before = Ahead.of(() -> first.startingCell(operator, key));
    try (var out = new BundleWriter(file)) {
      for (Capture capture : captures) {
        var after = Ahead.of(() -> capture.closingCell(operator, key));
        Plan.Task task = capture.owner(operator, key);
        var tape = new StoredTape(capture, task, true);
        if (tape.next() instanceof Frame.Opening opening) {
          var slice = new KeySlice(key, opening, out);
          while (tape.next() instanceof Step step) {
            slice.cut(step);
            progress.advanced("reading the log", tape.position(), capture.log(task).rawBytes());
          }
          slice.close(new Frame.Closing(null, after.get()));
        }
      }
      out.add(before.get());
      Capture last = captures.getLast();
      Plan.Task task = last.owner(operator, key);
      var describer = new Describer(last.plan(), task);
      var contents =
          new Contents(
              pipeline,
              operator,
              task.index(),
              first.epoch().number(),
              last.epoch().number(),
              describer.key(Bytes.of(key)),
              Contents.Cut.WHOLE_EPOCHS,
              out.events(),
              focus,
              null);
      if (out.events() == 0) {
        throw new CannotVerify(
            "there is nothing to replay for %s: it had no events, and held %s"
                .formatted(contents.scope(), describer.cell(before.get())));
      }
      out.commit(contents, code.get());
      return contents;
    }
  }

  /**
   * If production's code diverges on the way, the bundle stays whole, and its replay says where.
   */
  private Contents shrink(Contents whole, Contents.Focus focus, Ahead<byte[]> code)
      throws IOException, CannotVerify {
    if (whole.events() <= EVENTS_BEFORE_AN_OUTPUT) {
      return whole;
    }
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch();
        PipelineCode production = Code.of(code.get(), scratch)) {
      long last = Trimmer.placeOf(focus, bundle);
      long first = last + 1 - EVENTS_BEFORE_AN_OUTPUT;
      Contents shrunk = Trimmer.trim(bundle, production, scratch, first, last, code.get(), file);
      return shrunk == null ? whole : shrunk;
    }
  }
}
