package dev.reprise.runtime.planning;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Either;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.effects.RecordedDefaults;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.engine.graph.CarriedType;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.graph.StateDescription;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.state.collection.Views;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.upload.UploadQueue;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Runs one version of an operator on real records, from empty state and with no way out, to see
 * what its keys and its aggregates mean.
 */
public final class DryRun {
  /** How many events of a task a test keeps to try. */
  public static final int EVENTS = 2000;

  private static final int PATIENCE_SECONDS = 15;
  private static final String HOT = "-hot";

  /** Some of what one task of {@code plan} consumed, and the answers that its lookups got. */
  public record Sample(
      Plan plan,
      LogHeader header,
      List<LogEntry.Cause> causes,
      Map<OutsideReadings.Question, OutsideReadings.Answer> answers) {
    private Object id() {
      return List.of(header.epoch(), header.task());
    }
  }

  /** One event, and an operator that it sent records to. */
  record Sending(Object event, String consumer) {}

  /** The keys that each event gave. */
  final Map<Sending, List<Bytes>> keys = new LinkedHashMap<>();

  /** The side and then the key of each record that an event sent to be held with its side. */
  final Map<Sending, List<Bytes>> sides = new LinkedHashMap<>();

  /** For each aggregate, by name, the total that it gave for each pair of records. */
  final Map<String, List<TrialTotal>> totals = new LinkedHashMap<>();

  /** For each function that places records, by name, the place that it gave to each. */
  final Map<String, List<TrialTotal>> places = new LinkedHashMap<>();

  final FieldTotals fieldTotals;

  private final Dataflow dataflow;

  /** There are no records to try, or the code hangs or can't read them. */
  static final class Untried extends Exception {
    private static final long serialVersionUID = 1;

    final String reason;

    Untried(String reason) {
      super(reason);
      this.reason = reason;
    }
  }

  /**
   * Tries the code, which messages call {@code version}.
   *
   * @param withKeys whether to look for keys and fields' totals, which takes a task
   * @param older the run of the old version, if this is the new one, whose totals then get its
   *     items
   */
  static DryRun of(
      String version,
      StateMeaningCheck.Code code,
      List<Sample> samples,
      boolean withKeys,
      @Nullable DryRun older)
      throws InterruptedIOException, Untried {
    LogHeader header = samples.getFirst().header;
    String operator = header.operator();
    var run =
        new FutureTask<>(
            () -> new DryRun(code.confined(), code.parameters(), samples, withKeys, older));
    // This thread takes the turn, since the other may never end. The test kit's logs have no zone.
    try (var _ =
        header.environment().containsKey("zone") ? new RecordedDefaults(header).enter() : null) {
      Thread.ofPlatform().daemon().name("dry run").start(run);
      DryRun done = run.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
      // Code that caught a refusal has gone on in a way that it would not in production.
      if (code.confined() instanceof PipelineCode confined && confined.refused() != null) {
        throw new Untried("%s may do I/O: it calls %s".formatted(version, confined.refused()));
      }
      return done;
    } catch (TimeoutException e) {
      run.cancel(true);
      throw new Untried(
          "%s took over %d s on the records of %s".formatted(version, PATIENCE_SECONDS, operator));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IllegalArgumentException || e.getCause() instanceof Error) {
        throw new Untried(
            "%s failed on the records of %s with %s".formatted(version, operator, e.getCause()));
      }
      throw new IllegalStateException("the code could not be tried", e.getCause());
    } catch (InterruptedException e) {
      run.cancel(true);
      throw new InterruptedIOException();
    }
  }

  private DryRun(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      List<Sample> samples,
      boolean withKeys,
      @Nullable DryRun older) {
    var outside = new RecordedOutside(samples.getFirst().header);
    this.fieldTotals = new FieldTotals(outside, older == null ? null : older.fieldTotals);
    outside.enter();
    try (var states = new StateEngine(new MemoryStore(), null, 1L << 30, 0)) {
      this.dataflow = Dataflow.of(code.get(), parameters);
      Thread.currentThread().setContextClassLoader(dataflow.definedBy().getClassLoader());
      for (Sample sample : samples) {
        outside.supply(sample.answers::get);
        addUp(sample, outside);
        if (withKeys) {
          ScopedValue.where(Views.ADDED, fieldTotals::add).run(() -> run(sample, states, outside));
        }
      }
    } finally {
      outside.leave();
    }
  }

  private void run(Sample sample, StateEngine states, RecordedOutside outside) {
    Plan plan = sample.plan;
    if (plan.operator(sample.header.operator()).kind() == Plan.Kind.SOURCE) {
      feed(new SourceTask(dataflow, plan, sample.header), sample, outside);
      return;
    }
    int groups = plan.keyGroups();
    var names = new AtomicLong();
    try (var queue = new UploadQueue(states.store());
        var uploads = queue.open();
        KeyedState state =
            states.open(
                new StateSpec(
                    groups,
                    0,
                    groups - 1,
                    List.of(),
                    uploads,
                    _ -> "run-" + names.getAndIncrement()))) {
      var task = new KeyedTask(dataflow, plan, sample.header, state);
      int events = feed(task, sample, outside);
      task.apply(new LogEntry.Input(0, Logic.MAX_TIME, Logic.MAX_TIME, Bytes.EMPTY));
      for (int i = 0; i < EVENTS + events && task.timersDue(); i++) {
        LogEntry.Timers timer = task.fireSlice(1);
        Object event = List.of(sample.id(), timer.time(), Bytes.of(timer.key().toArray()));
        noteKeys(event, task.outbox());
        fieldTotals.ended(event);
      }
    } catch (EventFailed e) {
      // A timer that fails stays first, so those before it must do.
    }
  }

  /** Returns the number of events. */
  private int feed(Task task, Sample sample, RecordedOutside outside) {
    List<LogEntry.Cause> events = singly(sample.causes);
    for (int i = 0; i < events.size(); i++) {
      long number = i;
      outside.play(Bytes.EMPTY, () -> number);
      try {
        task.apply(events.get(i));
        noteKeys(List.of(sample.id(), i), task.outbox());
      } catch (EventFailed e) {
        // It may need state or a lookup that it does not have here. Other events will tell.
        forgetOutputs(task.outbox());
      }
      fieldTotals.ended(List.of(sample.id(), i));
    }
    return events.size();
  }

  /** A cause for each line or record. */
  private static List<LogEntry.Cause> singly(List<LogEntry.Cause> causes) {
    List<LogEntry.Cause> events = new ArrayList<>();
    for (LogEntry.Cause cause : causes) {
      if (cause instanceof LogEntry.Lines chunk) {
        for (Bytes line : SourceLines.split(chunk.lines())) {
          var more = LogEntry.Lines.Then.MORE;
          events.add(new LogEntry.Lines(0, "sample", 0, 1, more, chunk.context(), line));
        }
      } else if (cause instanceof LogEntry.Input input) {
        Bytes batch = input.records();
        for (var all = new Records().reset(batch.array(), batch.from(), batch.to()); all.next(); ) {
          var record = new Bytes(all.array(), all.start(), all.end());
          events.add(new LogEntry.Input(input.channel(), Long.MIN_VALUE, Long.MIN_VALUE, record));
        }
      }
    }
    return events;
  }

  private void noteKeys(Object event, Outbox outbox) {
    for (int route = 0; route < outbox.routes().size(); route++) {
      Plan.Route to = outbox.routes().get(route);
      byte[] sent = to.consumer() == null ? new byte[0] : outbox.buffer(route).toArray();
      for (var all = new Records().reset(sent, 0, sent.length); all.next(); ) {
        var key = new Bytes(sent, all.keyOffset(), all.keyOffset() + all.keyLength());
        String window = spreadWindow(dataflow, to.target());
        var sending = new Sending(event, window == null ? to.target() : window);
        keys.computeIfAbsent(sending, _ -> new ArrayList<>())
            .add(window == null ? key : ownKey(key, window));
        if (holdsSides(dataflow.stage(to.target()).logic())) {
          var both = new ByteWriter();
          both.writeByte(sent[all.valueOffset()]);
          both.write(sent, all.keyOffset(), all.keyLength());
          sides.computeIfAbsent(sending, _ -> new ArrayList<>()).add(Bytes.of(both));
        }
      }
    }
    forgetOutputs(outbox);
  }

  static boolean holdsSides(Logic logic) {
    return logic instanceof Joined
        || (logic instanceof Logic.Processed<?, ?, ?, ?> ordered
            && ordered.outOfOrder() != null
            && ordered.input() instanceof CarriedType.Two);
  }

  /** The window whose hot keys this operator adds up, or null if it is no such operator. */
  static @Nullable String spreadWindow(Dataflow dataflow, String operator) {
    return dataflow.stage(operator).logic() instanceof Logic.Windowed<?, ?, ?> adder
            && adder.result() instanceof Logic.PassingLate
            && operator.endsWith(HOT)
        ? operator.substring(0, operator.length() - HOT.length())
        : null;
  }

  /** A hot key is the bytes of the window's own key, and then a number. */
  private Bytes ownKey(Bytes hotKey, String window) {
    byte[] both = Codecs.of(byte[].class).read(new ByteReader(hotKey.toArray()));
    var in = new ByteReader(both);
    Codecs.of(((Logic.Keyed) dataflow.stage(window).logic()).keyType()).read(in);
    return new Bytes(both, 0, in.position());
  }

  private static void forgetOutputs(Outbox outbox) {
    for (int route = 0; route < outbox.routes().size(); route++) {
      outbox.buffer(route).clear();
    }
  }

  private void addUp(Sample sample, RecordedOutside outside) {
    Plan.Operator operator = sample.plan.operator(sample.header.operator());
    Logic logic = dataflow.stage(operator.name()).logic();
    StateDescription state = dataflow.stage(operator.name()).state();
    if (state.totals().isEmpty() && state.placings().isEmpty()) {
      return;
    }
    Schema written = new Schema.Parser().parse(operator.inputSchema());
    // A window that begins spreading takes the records that it had as those of its left side.
    CarriedType<?> left =
        logic.input() instanceof CarriedType.Two(var own, CarriedType.Several _)
                && sample.plan.feeding(operator.name()).stream()
                    .noneMatch(it -> it.name().equals(operator.name() + HOT))
            ? own
            : null;
    Codec<?> codec = (left == null ? logic.input() : left).reading(written);
    List<Plan.Channel> channels =
        sample.plan.channels(sample.plan.tasks(operator.name()).get(sample.header.task()));
    List<Object> taken = new ArrayList<>();
    for (LogEntry.Cause event : singly(sample.causes)) {
      if (event instanceof LogEntry.Input input
          && channels.get(input.channel()).producer().operator().kind() != Plan.Kind.BROADCAST) {
        Bytes bytes = input.records();
        var one = new Records().reset(bytes.array(), bytes.from(), bytes.to());
        one.next();
        Object record =
            codec.read(new ByteReader().reset(one.array(), one.valueOffset(), one.end()));
        taken.add(left == null ? record : new Either.Left<>(record));
      }
    }
    addUp(state.totals(), taken, totals, outside);
    addUp(state.placings(), taken, places, outside);
  }

  private static void addUp(
      Map<String, Aggregate<?, ?>> folds,
      List<Object> records,
      Map<String, List<TrialTotal>> results,
      RecordedOutside outside) {
    folds.forEach((name, fold) -> {
      var own = results.computeIfAbsent(name, _ -> new ArrayList<>());
      for (int i = 0; i < records.size(); i++) {
        seed(outside, own.size());
        own.add(total(fold, records.get(i / 2), records.get(i)));
      }
    });
  }

  /**
   * Gives the next total random values that depend on its place alone, and not on earlier draws.
   */
  static void seed(RecordedOutside outside, int place) {
    outside.play(Bytes.EMPTY, () -> Long.MIN_VALUE | place);
  }

  @SuppressWarnings("unchecked") // The records are of the aggregate's operator.
  static <T, A> TrialTotal total(Aggregate<T, A> aggregate, Object earlier, Object later) {
    var out = new ByteWriter();
    Codec<A> codec = Codecs.of(aggregate.type());
    try {
      A first = aggregate.ofOne().apply((T) earlier);
      A both = aggregate.merge().apply(first, aggregate.ofOne().apply((T) later));
      codec.write(both, out);
    } catch (RuntimeException e) {
      out.clear(); // Records of different keys need not go together.
    }
    return new TrialTotal(codec.schema(), Bytes.of(out));
  }
}
