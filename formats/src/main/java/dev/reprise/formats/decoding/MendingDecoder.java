package dev.reprise.formats.decoding;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import org.jspecify.annotations.Nullable;

/**
 * Gives the pipeline's code a record that can't be read, and reads what that makes of it.
 *
 * @param second is as {@code first}, but has no part in logging the lines
 */
record MendingDecoder<T>(Decoder<T> first, Format.Mended<?> format, Decoder<T> second)
    implements Decoder<T> {
  @Override
  public void context(Bytes context) {
    first.context(context);
    second.context(context);
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
    try {
      return first.decode(bytes);
    } catch (BadLine _) {
      return mended(bytes);
    }
  }

  @Override
  public @Nullable T decodeLine(Bytes bytes) {
    try {
      return first.decodeLine(bytes);
    } catch (BadLine _) {
      return mended(bytes);
    }
  }

  private @Nullable T mended(Bytes bytes) {
    byte[] mended = format.mend().apply(bytes.toArray());
    return mended == null ? null : second.decode(Bytes.of(mended));
  }
}
