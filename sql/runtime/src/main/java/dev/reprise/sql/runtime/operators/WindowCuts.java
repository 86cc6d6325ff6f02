package dev.reprise.sql.runtime.operators;

/** Cuts time into tumbling, hopping or cumulating windows. All of its times are microseconds. */
public record WindowCuts(long size, long step, long offset, boolean cumulating) {
  /** Takes the bounds of a window, which includes its start and not its end. */
  @FunctionalInterface
  public interface Bounds {
    void accept(long start, long end);
  }

  /** Gives each window that holds this time, in the order of their ends. */
  public void forEach(long time, Bounds each) {
    if (cumulating) {
      long start = cycleStart(time);
      for (long end = stepEnd(time); end <= start + size; end += step) {
        each.accept(start, end);
      }
    } else {
      for (long start = stepEnd(time - size); start <= time; start += step) {
        each.accept(start, start + size);
      }
    }
  }

  /** The start that this time's cumulating windows share. */
  public long cycleStart(long time) {
    return time - Math.floorMod(time - offset, size);
  }

  /** The first boundary between steps that is after this time. */
  long stepEnd(long time) {
    return time - Math.floorMod(time - offset, step) + step;
  }
}
