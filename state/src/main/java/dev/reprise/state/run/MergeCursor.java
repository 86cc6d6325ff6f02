package dev.reprise.state.run;

import java.io.IOException;
import java.util.List;

/** Merges a few cursors, given newest first, keeping each key's newest cell. */
final class MergeCursor extends CellCursor {
  private final CellCursor[] inputs;
  private final boolean withRemovals;

  /** The hash at which each unfinished input stands, with its top bit flipped. */
  private final long[] heads;

  private int count;

  /** The input whose cell is current; -1 before the first move. */
  private int current = -1;

  MergeCursor(List<CellCursor> inputs, boolean withRemovals) {
    this.inputs = inputs.toArray(CellCursor[]::new);
    this.withRemovals = withRemovals;
    count = this.inputs.length;
    heads = new long[count];
  }

  @Override
  public boolean next() throws IOException {
    do {
      for (int i = count - 1; i > current; i--) {
        if (current < 0 || (heads[i] == heads[current] && compare(i, current) == 0)) {
          advance(i);
        }
      }
      if (current >= 0 && count > 0) {
        advance(current);
      }
      if (count == 0) {
        return false;
      }
      current = lowest();
      pointAt(inputs[current]);
    } while (!withRemovals && isEmpty());
    return true;
  }

  private int lowest() {
    long least = heads[0];
    for (int i = 1; i < count; i++) {
      least = Math.min(least, heads[i]);
    }
    int lowest = -1;
    for (int i = 0; i < count; i++) {
      if (heads[i] == least && (lowest < 0 || compare(i, lowest) < 0)) {
        lowest = i;
      }
    }
    return lowest;
  }

  private int compare(int input, int other) {
    CellCursor cell = inputs[other];
    return inputs[input].compareTo(cell.hash, cell.bytes, cell.offset, cell.keyLength);
  }

  private void advance(int input) throws IOException {
    if (inputs[input].next()) {
      heads[input] = inputs[input].hash ^ Long.MIN_VALUE;
    } else {
      count--;
      System.arraycopy(inputs, input + 1, inputs, input, count - input);
      System.arraycopy(heads, input + 1, heads, input, count - input);
    }
  }
}
