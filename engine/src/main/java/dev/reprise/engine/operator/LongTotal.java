package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A count, sum or other total of longs, which is never boxed. */
final class LongTotal<T> implements TotalBytes<T> {
  private final ToLongFunction<T> ofOne;
  private final LongBinaryOperator merge;
  private long gathered;

  LongTotal(ToLongFunction<T> ofOne, LongBinaryOperator merge) {
    this.ofOne = ofOne;
    this.merge = merge;
  }

  @Override
  public boolean add(T record, @Nullable ByteReader before, ByteWriter to) {
    long one = ofOne.applyAsLong(record);
    to.writeZigzag(before == null ? one : merge.applyAsLong(before.readZigzag(), one));
    return true;
  }

  @Override
  public void gather(ByteReader total, boolean latest) {
    long earlier = total.readZigzag();
    gathered = latest ? earlier : merge.applyAsLong(earlier, gathered);
  }

  @Override
  public void gathered(Object[] totals, int at) {
    totals[at] = gathered;
  }

  @Override
  public void skip(ByteReader total) {
    total.readZigzag();
  }
}
