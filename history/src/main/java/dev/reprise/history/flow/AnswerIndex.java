package dev.reprise.history.flow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Production's answers, by question, epoch and clock. It reads an epoch when that is first needed,
 * into the engine's own state, which spills to disk.
 */
final class AnswerIndex implements AutoCloseable {
  private static final int BYTES_AT_ONCE = 4 << 20;
  private static final int BYTES_AN_ENTRY = 300;

  /** In place of an epoch, for the row that lists a question's epochs. */
  private static final long EPOCHS = -1;

  private final Scratch scratch;
  private final Set<Long> read = new HashSet<>();
  private @Nullable KeyedState state;

  AnswerIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  /**
   * The answer nearest to the clock, on one side of it, in the first of these epochs that has any.
   */
  synchronized @Nullable Answer nearest(
      Archive archive, Question question, Iterable<Epoch> epochs, long clock, boolean later)
      throws IOException {
    Set<Long> having = epochsOf(question);
    for (Epoch epoch : epochs) {
      if (!read.contains(epoch.number())) {
        load(Capture.logsOnly(archive, epoch));
        read.add(epoch.number());
        having = epochsOf(question);
      }
      Answer found =
          having.contains(epoch.number())
              ? nearest(select(question, epoch.number()), clock, later)
              : null;
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static @Nullable Answer nearest(ByteReader row, long clock, boolean later) {
    Bytes body = null;
    long best = later ? Long.MAX_VALUE : Long.MIN_VALUE;
    while (row.position() < row.limit()) {
      long at = row.readFixedLong();
      int length = row.readFixedInt();
      int from = row.skip(length);
      if (later ? clock <= at && at <= best : best <= at && at <= clock) {
        best = at;
        body = new Bytes(row.array(), from, from + length);
      }
    }
    return body == null ? null : new Answer(Outcome.ANSWERED, Bytes.of(body.toArray()), 0, 0);
  }

  private Set<Long> epochsOf(Question question) {
    Set<Long> epochs = new HashSet<>();
    for (ByteReader row = select(question, EPOCHS); row.position() < row.limit(); ) {
      epochs.add(row.readFixedLong());
    }
    return epochs;
  }

  private void load(Capture capture) throws IOException {
    Map<Question, Map<Long, Bytes>> some = new HashMap<>();
    long bytes = 0;
    for (Plan.Task task : capture.plan().tasks()) {
      if (!capture.epoch().operators().contains(task.operator().name())) {
        continue;
      }
      var log = new StepReader(capture, task);
      for (Frame frame; (frame = log.next()) != null; ) {
        var readings =
            frame instanceof Step step
                ? OutsideReadings.decode(step.result().readings())
                : OutsideReadings.NONE;
        for (OutsideReadings.Asked asked : readings.asked()) {
          if (asked.answer().outcome() == Outcome.ANSWERED
              && some.computeIfAbsent(asked.question(), _ -> new HashMap<>())
                      .put(readings.clock(), asked.answer().body())
                  == null) {
            bytes +=
                BYTES_AN_ENTRY + asked.question().json().length() + asked.answer().body().length();
          }
        }
        if (bytes > BYTES_AT_ONCE) {
          drain(some, capture.epoch().number());
          bytes = 0;
        }
      }
    }
    drain(some, capture.epoch().number());
  }

  private void drain(Map<Question, Map<Long, Bytes>> some, long epoch) {
    some.forEach((question, answers) -> {
      ByteWriter row = copy(select(question, epoch));
      boolean isFirst = row.size() == 0;
      answers.forEach((clock, body) -> {
        row.writeFixedLong(clock);
        row.writeFixedInt(body.length());
        row.write(body.array(), body.from(), body.length());
      });
      state().write(row.array(), 0, row.size());
      if (isFirst) {
        ByteWriter epochs = copy(select(question, EPOCHS));
        epochs.writeFixedLong(epoch);
        state().write(epochs.array(), 0, epochs.size());
      }
    });
    some.clear();
  }

  private static ByteWriter copy(ByteReader row) {
    var out = new ByteWriter();
    out.write(row.array(), row.position(), row.limit() - row.position());
    return out;
  }

  /** The row, which may be empty, lasts until another is selected. */
  private ByteReader select(Question question, long epoch) {
    var key = new ByteWriter();
    key.writeFixedLong(epoch);
    key.write((question.lookup() + "\n").getBytes(UTF_8));
    key.write(question.json().toArray());
    state().select(key.array(), 0, key.size(), Keys.hash(key.array(), 0, key.size()));
    var row = new ByteReader();
    return state().read(row) ? row : new ByteReader(new byte[0]);
  }

  private KeyedState state() {
    if (state == null) {
      state = scratch.state(1, 0, 0, List.of());
    }
    return state;
  }

  @Override
  public synchronized void close() {
    if (state != null) {
      state.close();
    }
  }
}
