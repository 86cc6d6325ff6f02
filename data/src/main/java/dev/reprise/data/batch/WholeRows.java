package dev.reprise.data.batch;

import dev.reprise.data.codec.Codec;

/** Rows whose value is one piece. */
record WholeRows<T>(Codec<T> codec) implements RowCodec<T> {
  @Override
  public RowLayout layout() {
    return RowLayout.WHOLE;
  }

  @Override
  public void write(T value, Object key, RowWriter to) {
    codec.write(value, to.beginPiece());
    to.endPiece(Rows.VALUE);
  }

  @Override
  public T read(Rows from) {
    return codec.read(from.value());
  }
}
