package dev.reprise.api.internal;

import dev.reprise.api.Flow;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * What every {@link Flow} can do with its records' event times for the library that hosts Flink's
 * functions. A node of release 0.7.0 lacks this class.
 */
public interface RecordTimes<T> {
  /** Stands for the time of a record from an untimed input. */
  long NONE = Long.MIN_VALUE;

  /** The same records, each of whose times is first shown to {@code reader}. */
  Flow<T> showingTimes(LongConsumer reader);

  /**
   * The same records with other times. Only clock timers may have made them, since the time is put
   * back only after such a timer.
   */
  Flow<T> withTimes(LongSupplier time);

  /** Gives a lag of a millisecond to each input of this flow that has times and no lag. */
  void needLag();
}
