package dev.reprise.flink;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.assigners.WindowStagger;
import org.apache.flink.streaming.api.windowing.triggers.EventTimeTrigger;
import org.apache.flink.streaming.api.windowing.triggers.ProcessingTimeTrigger;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * What the wiring says of some windows.
 *
 * @param lateTag the side output of late records, or null if they are only counted
 */
record WindowRules<T>(
    WindowAssigner<? super T, TimeWindow> assigner,
    long latenessMillis,
    @Nullable OutputTag<T> lateTag) {
  /** The assigners whose numbers say all that they do. */
  private static final Pattern FIXED =
      Pattern.compile(
          "org\\.apache\\.flink\\..*\\.(Tumbling|Sliding|EventTime|ProcessingTime)\\w+");

  WindowRules {
    Class<?> trigger = assigner.getDefaultTrigger().getClass();
    if (trigger
        != (assigner.isEventTime() ? EventTimeTrigger.class : ProcessingTimeTrigger.class)) {
      throw NotHosted.because(
          "the trigger " + trigger.getName(), "use a KeyedProcessFunction with timers");
    }
    if (isStaggered(assigner)) {
      throw NotHosted.because(
          "a WindowStagger", "each task would have other windows after a restart, so remove it");
    }
    if (latenessMillis < 0 || (latenessMillis > 0 && !assigner.isEventTime())) {
      throw new IllegalArgumentException(
          "an allowed lateness can't be negative, and is only for event time");
    }
  }

  private static boolean isStaggered(Object assigner) {
    return Stream.of(assigner.getClass().getDeclaredFields())
        .filter(field -> field.getType() == WindowStagger.class)
        .anyMatch(field ->
            UserCode.field(assigner.getClass(), field.getName(), assigner)
                != WindowStagger.ALIGNED);
  }

  /** The last time at which a window that has this last instant takes records. */
  long closes(long lastInstant) {
    return lastInstant > Long.MAX_VALUE - latenessMillis
        ? Long.MAX_VALUE
        : lastInstant + latenessMillis;
  }

  /**
   * @param unwrap gives the record that the operator's input carries
   */
  Meaning meaning(Function<Object, T> unwrap) {
    return settings -> {
      settings.all().setting("window", shape()).setting("lateness", latenessMillis + " ms");
      if (!FIXED.matcher(assigner.getClass().getName()).matches()) {
        settings.all().placing("window", carried -> sampleFor(unwrap.apply(carried)));
      }
    };
  }

  /** The assigner's class, with each number or other constant that it has. */
  private String shape() {
    Map<String, Object> constants = new TreeMap<>();
    ClassLayout.of(assigner.getClass())
        .fields
        .forEach((name, field) -> {
          Object value = ClassLayout.valueOf(field, assigner);
          // A tumbling one finds its stagger, which is always 0 here, at its first record.
          if (value != null && TypeShape.isConstant(value.getClass()) && !name.contains("tagger")) {
            constants.put(name, value);
          }
        });
    return Meaning.nameOf(assigner) + constants;
  }

  /** The windows that a record would have at some times. */
  private String sampleFor(T record) {
    return LongStream.of(1_000_000_000_000L, 1_790_123_456_789L)
        .mapToObj(time -> assigner.assignWindows(record, time, clock(() -> time)))
        .toList()
        .toString();
  }

  static WindowAssigner.WindowAssignerContext clock(LongSupplier now) {
    return new WindowAssigner.WindowAssignerContext() {
      @Override
      public long getCurrentProcessingTime() {
        return now.getAsLong();
      }
    };
  }
}
