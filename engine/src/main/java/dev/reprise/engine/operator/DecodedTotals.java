package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.memory.OpenValue;

/** Copies just the totals out of their value, and back if the record has changed them. */
final class DecodedTotals<T> implements TotalsInPlace<T> {
  private final TotalBytes<T> totalBytes;
  private final int varints;
  private final ByteWriter before = new ByteWriter();
  private final ByteWriter after = new ByteWriter();
  private final ByteReader reader = new ByteReader();

  DecodedTotals(TotalBytes<T> totalBytes, int varints) {
    this.totalBytes = totalBytes;
    this.varints = varints;
  }

  @Override
  public int varints() {
    return varints;
  }

  @Override
  public boolean add(T record, OpenValue value, int at, boolean mayOverwrite) {
    before.clear();
    after.clear();
    value.copyTo(before, at, value.afterVarints(at, varints));
    boolean changed = totalBytes.add(record, reader.reset(before.array(), 0, before.size()), after);
    if (!mayOverwrite || after.size() != before.size()) {
      return false;
    }
    if (changed) {
      value.overwrite(at, after);
    }
    return true;
  }

  @Override
  public ByteWriter resized() {
    return after;
  }
}
