package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.Format;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.SetAside;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;

/** What a stage does with its input, before its fused steps. */
public sealed interface Logic {
  /** The furthest that an event time can be from 0, so that sums of times can't overflow. */
  long MAX_TIME = 1L << 60;

  /** Once one of many idle inputs wakes, how long the rest have to show that they have too. */
  long GRACE_MILLIS = 5_000;

  CarriedType<?> input();

  /** A length of time in milliseconds, which must be at least {@code least}. */
  static long millis(String what, Duration length, long least) {
    if (length.compareTo(Duration.ofMillis(least)) < 0
        || length.compareTo(Duration.ofMillis(MAX_TIME)) > 0) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d ms, not %s".formatted(what, least, MAX_TIME, length));
    }
    return length.toMillis();
  }

  record EventTime<T>(
      ToLongFunction<? super T> timeMillis, long lagMillis, boolean allowsFutureTimes) {
    /**
     * How far the watermark stays behind the highest time. A record may be the whole lag behind.
     */
    public long watermarkDelay() {
      return lagMillis + 1;
    }
  }

  /**
   * Which of a source's records go to {@code steps} instead of being handled.
   *
   * @param undecodable whether those that can't be decoded do, besides the {@code chosen}
   */
  record DeadLetters(boolean undecodable, SetAside chosen, List<FusedStep> steps) {}

  record Source<T>(
      Class<T> inputType,
      Format<? super T> format,
      @Nullable EventTime<T> eventTime,
      @Nullable DeadLetters deadLetters)
      implements Logic {
    Source<T> withLagOfAtLeast(long millis) {
      if (eventTime == null || eventTime.lagMillis >= millis) {
        return this;
      }
      var later = new EventTime<T>(eventTime.timeMillis, millis, eventTime.allowsFutureTimes);
      return new Source<>(inputType, format, later, deadLetters);
    }

    @Override
    public CarriedType<T> input() {
      return new CarriedType.One<>(inputType);
    }
  }

  sealed interface Keyed extends Logic
      permits Processed, Windowed, Sessions, Joined, BroadcastTable {
    Class<?> keyType();

    /** Its doc has the settings that give the state its meaning, which no upgrade may change. */
    Schema stateSchema();

    /** Gives every setting and function that the meaning of its stored bytes depends on. */
    void describe(StateSettings settings);
  }

  /**
   * Calls functions.
   *
   * @param lifetimeMillis 0 if state never expires
   * @param outOfOrder null unless records are handled in time order; takes those that are too late
   */
  record Processed<K, T, S, R>(
      Class<K> keyType,
      CarriedType<T> input,
      Class<S> stateType,
      List<StateField<?>> fields,
      long lifetimeMillis,
      @Nullable List<FusedStep> outOfOrder,
      KeyedFlow.OnRecord<T, S, R> onRecord,
      KeyedFlow.OnTimer<K, S, R> onTimer,
      KeyedFlow.@Nullable OnTimer<K, S, R> onEnd)
      implements Keyed {
    /** A field's property, since one of the schema's own would count as another type. */
    public static final String LIFETIME = "lifetime_ms";

    /** How long the state that has this schema lives, or {@link Long#MAX_VALUE}. */
    public static long lifetimeOf(Schema state) {
      return state.getType() == Schema.Type.RECORD
              && !state.getFields().isEmpty()
              && state.getFields().getFirst().getObjectProp(LIFETIME) instanceof Number millis
          ? millis.longValue()
          : Long.MAX_VALUE;
    }

    /** Passes each record on, and keeps nothing. */
    static <K, T> Processed<K, T, Boolean, T> passing(Class<K> keyType, CarriedType<T> input) {
      return new Processed<>(
          keyType,
          input,
          Boolean.class,
          List.of(),
          0,
          null,
          new PassOn<T>(),
          KeyedFlow.OnTimer.none(),
          null);
    }

    private record PassOn<T>() implements KeyedFlow.OnRecord<T, Boolean, T> {
      @Override
      public void handle(T record, KeyState<Boolean> state, Emitter<T> out) {
        out.emit(record);
      }
    }

    public boolean hasTimerFunction() {
      return !KeyedFlow.OnTimer.none().equals(onTimer);
    }

    public boolean onlyPasses() {
      return onRecord instanceof PassOn;
    }

    @Override
    public Schema stateSchema() {
      Schema value = Codecs.of(stateType).schema();
      if (isPlain()) {
        return value;
      }
      Schema waiting = outOfOrder == null ? null : input.schema();
      Schema state = TreeSchemas.withFields(value, fields, waiting, onEnd != null);
      if (lifetimeMillis > 0) {
        state.getFields().getFirst().addProp(LIFETIME, lifetimeMillis);
      }
      return state;
    }

    /** A lifetime is left out, since an upgrade gives the stored state its new one. */
    @Override
    public void describe(StateSettings settings) {
      settings.setting("kind", "a process");
      for (StateField<?> field : fields) {
        String kind =
            switch (field) {
              case StateField.OfList<?> _ -> "a list";
              case StateField.OfMap<?, ?> _ -> "a map";
              case StateField.OfSortedMap<?, ?> _ -> "a sorted map";
              case StateField.OfTotal<?, ?> _ -> "a total";
              case StateField.OfTimers<?> it -> it.onClock() ? "clock timers" : "timers";
            };
        settings.setting("field " + field.name(), "kind", kind);
      }
      if (hasTimerFunction()) {
        settings.setting("timer function, which any timer that is still set needs,", "use", true);
      }
      if (outOfOrder != null) {
        settings.setting("inTimeOrder, for which records may be waiting,", "use", true);
      }
    }

    /** Whether a key's value is the pipeline's own and nothing more. */
    public boolean isPlain() {
      return fields.isEmpty() && lifetimeMillis == 0 && outOfOrder == null && onEnd == null;
    }

    public static IllegalArgumentException notKept(StateField<?> field) {
      return new IllegalArgumentException(
          "this operator has no field " + field.name() + ": pass that same field to keeping");
    }
  }

  /**
   * The results of a window that leaves it to the next operator to say what is late. It passes on
   * the records whose window has closed, and those that come before it has any watermark.
   */
  interface PassingLate<K, R> extends WindowedFlow.Result<K, List<Object>, R> {
    R ofLate(K key, Object record);

    /** Whether it passes every record on, since the aggregates may read a table that it lacks. */
    boolean passesAll();

    /**
     * Whether all of a spread window's records pass through its adder, and none is added up there.
     *
     * @param operator the window, its adder or a sender
     */
    static boolean isInLine(Plan.Operator operator, int rules) {
      return operator.parallelism() == 1 && Rule.SPREAD_IN_LINE.isIn(rules);
    }
  }

  /**
   * Aggregates by window.
   *
   * @param result takes the totals in order
   * @param lateSteps take each record that missed a window
   */
  record Windowed<K, T, R>(
      Class<K> keyType,
      CarriedType<T> input,
      Windows windows,
      long latenessMillis,
      List<Aggregate<T, ?>> aggregates,
      WindowedFlow.Result<K, List<Object>, R> result,
      List<FusedStep> lateSteps)
      implements Keyed {
    /** A key's panes, newest first, each with its start and totals; or, if many, a tree of them. */
    @Override
    public Schema stateSchema() {
      var pane = SchemaBuilder.record("dev.reprise.Pane").fields().requiredLong("start");
      Schema panes =
          SchemaBuilder.record("dev.reprise.Panes")
              .doc(windows + " with " + latenessMillis + " ms of lateness")
              .fields()
              .name("panes")
              .type(Schema.createArray(TreeSchemas.withTotals(pane, aggregates).endRecord()))
              .noDefault()
              .name("many")
              .type(TreeSchemas.optionalTotals("ManyPanes", "panes", List.of(), aggregates))
              .noDefault()
              .endRecord();
      return ZoneHistory.noted(panes, windows);
    }

    @Override
    public void describe(StateSettings settings) {
      settings.setting("kind", windows).setting("lateness", latenessMillis + " ms");
      StateDescription.totalsOf(aggregates, settings);
    }
  }
}
