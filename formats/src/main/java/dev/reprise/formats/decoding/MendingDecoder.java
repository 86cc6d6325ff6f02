package dev.reprise.formats.decoding;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import org.jspecify.annotations.Nullable;

/** Gives the pipeline's code a record that can't be read, and reads what that makes of it. */
final class MendingDecoder<T> implements Decoder<T> {
  private final Decoder<T> first;
  private final Format.Mended<?> format;
  private final Decoder<T> second;
  private boolean tookShortRow;

  /** {@code second} is as {@code first}, but has no part in logging the lines. */
  MendingDecoder(Decoder<T> first, Format.Mended<?> format, Decoder<T> second) {
    this.first = first;
    this.format = format;
    this.second = second;
  }

  @Override
  public boolean tookShortRow() {
    boolean took = tookShortRow;
    tookShortRow = false;
    return took;
  }

  @Override
  public void context(Bytes context) {
    first.context(context);
    second.context(context);
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
    try {
      return first.decode(bytes);
    } catch (BadLine fault) {
      return mended(bytes, fault);
    }
  }

  @Override
  public @Nullable T decodeLine(Bytes bytes) {
    try {
      return first.decodeLine(bytes);
    } catch (BadLine fault) {
      return mended(bytes, fault);
    }
  }

  private @Nullable T mended(Bytes bytes, BadLine fault) {
    byte[] mended = format.mend().apply(bytes.toArray());
    T value = mended == null ? null : second.decode(Bytes.of(mended));
    tookShortRow |= value != null && fault.lacksCells();
    return value;
  }
}
