package dev.reprise.data.format;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.Bytes;
import org.jspecify.annotations.Nullable;

/** Gives the pipeline's code each whole message with its decoded value, to make a record of. */
final class MessageDecoder<V, T> implements Decoder<T> {
  private final Format.Messages<V, ?> format;
  private final Decoder<V> values;
  private final Class<T> type;

  MessageDecoder(Format.Messages<V, ?> format, Class<T> type, boolean oldRules) {
    this.format = format;
    this.values = Formats.decoder(format.value(), format.valueType(), oldRules);
    this.type = type;
  }

  @Override
  public void context(Bytes context) {
    values.context(context);
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
    return decode(Message.of(bytes.toArray()));
  }

  @Nullable T decode(Message message) {
    V value = message.value() == null ? null : values.decode(Bytes.of(message.value()));
    if (value == null && message.value() != null) {
      return null; // A blank line or a file's header is no tombstone.
    }
    return type.cast(format.toRecord().apply(message, value));
  }
}
