package dev.reprise.data.batch;

import dev.reprise.types.OwnForm;
import dev.reprise.types.RulesInForce;

/** Reads and writes a value in its {@link OwnForm} if it can, and otherwise by its stand-in. */
@SuppressWarnings("unchecked")
record StraightRows<T>(RowCodec<?> own, RowCodec<T> converting) implements RowCodec<T> {
  @Override
  public RowLayout layout() {
    return converting.layout();
  }

  @Override
  public void write(T value, Object key, RowWriter to) {
    int start = to.pieces.size();
    try {
      if (!RulesInForce.areOld()) {
        ((RowCodec<T>) own).write(value, key, to);
        return;
      }
    } catch (RuntimeException _) {
      to.pieces.size(start);
    }
    converting.write(value, key, to);
  }

  @Override
  public T read(Rows from) {
    return RulesInForce.areOld() ? converting.read(from) : (T) own.read(from);
  }
}
