package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** One total and then the others. Unlike a loop, this has a call for each that sees one type. */
final class BothTotals<T> implements TotalBytes<T> {
  private final TotalBytes<T> first;
  private final TotalBytes<T> others;

  BothTotals(TotalBytes<T> first, TotalBytes<T> others) {
    this.first = first;
    this.others = others;
  }

  @Override
  public boolean add(T record, @Nullable ByteReader before, ByteWriter to) {
    boolean changed = first.add(record, before, to);
    return others.add(record, before, to) || changed;
  }

  @Override
  public void gather(ByteReader total, boolean latest) {
    first.gather(total, latest);
    others.gather(total, latest);
  }

  @Override
  public void gathered(Object[] totals, int at) {
    first.gathered(totals, at);
    others.gathered(totals, at + 1);
  }

  @Override
  public void skip(ByteReader total) {
    first.skip(total);
    others.skip(total);
  }
}
