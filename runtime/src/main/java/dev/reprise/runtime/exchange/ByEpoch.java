package dev.reprise.runtime.exchange;

/**
 * Something that changes when tasks move. An epoch commits before the next one ends, so only the
 * last two values are ever needed. One thread at a time changes it, and any may read it.
 */
public final class ByEpoch<T> {
  private record Change<T>(T before, long epoch, T after) {}

  private volatile Change<T> last;

  public ByEpoch(T first) {
    last = new Change<>(first, Long.MIN_VALUE, first);
  }

  public T at(long epoch) {
    Change<T> change = last;
    return epoch < change.epoch ? change.before : change.after;
  }

  public T newest() {
    return last.after;
  }

  public boolean hasChanged() {
    return last.epoch != Long.MIN_VALUE;
  }

  /** Sets the value from this epoch on. */
  public void change(long epoch, T value) {
    last = new Change<>(last.after, epoch, value);
  }
}
