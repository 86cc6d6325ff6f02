package dev.reprise.incident.fetch;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.verify.Verifier;
import dev.reprise.state.Cell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks the bundle of one key, or of a source, to a range of its events. Those before the range
 * are replayed and verified, and the new bundle starts from the state that they leave.
 */
public final class Trimmer {
  private final Bundle bundle;
  private final Verifier verifier;
  private final BundleWriter out;
  private final long first;
  private final long last;
  private final List<Cell> cells = new ArrayList<>();

  private Frame.@Nullable Opening opening;
  private long firstEpoch;
  private long position;
  private boolean started;
  private long inputWatermark;
  private long emittedWatermark;

  private Trimmer(Bundle bundle, Verifier verifier, BundleWriter out, long first, long last)
      throws IOException {
    this.bundle = bundle;
    this.verifier = verifier;
    this.out = out;
    this.first = first;
    this.last = last;
    bundle.forEachCell(cells::add);
  }

  /**
   * Writes the events from {@code first} to {@code last}, counted from 0 in the bundle. Timers of
   * one slice stay together.
   *
   * @param jar the code to put in the new bundle
   * @return null if production's code diverged before {@code first}, so that nothing was written
   */
  public static @Nullable Contents trim(
      Bundle bundle,
      Supplier<PipelineDefinition> production,
      Scratch scratch,
      long first,
      long last,
      byte @Nullable [] jar,
      Path file)
      throws IOException, CannotVerify {
    try (var verifier = new Verifier(bundle, production, scratch);
        var out = new BundleWriter(file)) {
      Contents contents = new Trimmer(bundle, verifier, out, Math.max(0, first), last).write();
      if (contents != null) {
        out.commit(contents, jar);
      }
      return contents;
    }
  }

  /** The place in the bundle of the event that gave the output that it was fetched for. */
  static long placeOfOutput(Bundle bundle) throws IOException {
    Contents.Focus focus = Objects.requireNonNull(bundle.contents().output());
    long place = 0;
    boolean lastEpoch = false;
    try (Tape tape = bundle.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening opening) {
          lastEpoch = opening.header().epoch() == bundle.contents().lastEpoch();
        } else if (frame instanceof Step step) {
          for (int i = 0; i < step.events(); i++) {
            place += !lastEpoch || step.number(i) < focus.event() ? 1 : 0;
          }
        }
      }
    }
    return place;
  }

  private @Nullable Contents write() throws IOException, CannotVerify {
    try (Tape tape = bundle.tape()) {
      for (Frame frame; position <= last && (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening next) {
          opening = next;
          inputWatermark = next.header().watermark();
          emittedWatermark = next.header().emittedWatermark();
        }
        if (frame instanceof Step step) {
          step(step);
        } else if (started) {
          out.add(frame);
        } else {
          verifier.accept(frame);
        }
        if (verifier.divergence() != null) {
          return null;
        }
      }
    }
    if (position > last) {
      out.add(Frame.Closing.EARLY);
    }
    for (Cell cell : cells) {
      out.add(cell);
    }
    return started ? contents() : null;
  }

  private void step(Step step) throws IOException, CannotVerify {
    int from = Math.clamp(first - position, 0, step.events());
    int to = Math.clamp(last + 1 - position, 0, step.events());
    position += step.events();
    if (!started && position <= first) {
      verifier.accept(step);
    } else if (step.kind() == Event.Kind.TIMER || (from == 0 && to == step.events())) {
      keep(step);
    } else {
      Frame.Opening epoch = Objects.requireNonNull(opening);
      List<Event> events = step.split(epoch.plan().routes(epoch.task()));
      if (from > 0 && step.kind() == Event.Kind.RECORD) { // Lines leave no state.
        verifier.accept(
            step.only(events.subList(0, from)).ending(inputWatermark, emittedWatermark));
      }
      Step part = step.only(events.subList(from, to));
      keep(to < step.events() ? part.ending(inputWatermark, emittedWatermark) : part);
    }
    inputWatermark = Math.max(inputWatermark, step.inputWatermark());
    emittedWatermark = Math.max(emittedWatermark, step.result().watermark());
  }

  private void keep(Step step) throws IOException {
    if (!started) {
      started = true;
      cells.replaceAll(cell -> verifier.player().cell(cell.key()));
      Frame.Opening epoch = Objects.requireNonNull(opening);
      firstEpoch = epoch.header().epoch();
      out.add(epoch.at(inputWatermark, emittedWatermark));
    }
    out.add(step);
  }

  private Contents contents() {
    Contents whole = bundle.contents();
    long lastEpoch = Objects.requireNonNull(opening).header().epoch();
    return new Contents(
        whole.pipeline(),
        whole.operator(),
        opening.header().task(),
        firstEpoch,
        lastEpoch,
        whole.key(),
        Contents.Cut.SOME_EVENTS,
        out.events(),
        whole.output(),
        null);
  }
}
