package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stages each record as a message, with what the pipeline's code puts on its envelope. */
final class EnvelopeWriter<T> implements LineWriter<T>, Envelope {
  private final BiConsumer<? super T, Envelope> address;
  private final Encoder<T> encoder;
  private final boolean exact;
  private final ByteWriter value = new ByteWriter();
  private final List<Message.Header> headers = new ArrayList<>();
  private byte @Nullable [] key;
  private long timestamp;
  private boolean tombstone;

  EnvelopeWriter(Format.Enveloped<? super T> format, Encoder<T> encoder, int rules) {
    this.exact = Rule.MESSAGE_TEXT.isIn(rules);
    this.address = format.address();
    this.encoder = encoder;
  }

  @Override
  public void write(T record, ByteWriter out) {
    key = null;
    headers.clear();
    timestamp = Message.NO_TIMESTAMP;
    tombstone = false;
    address.accept(record, this);
    byte[] bytes = null;
    if (!tombstone) {
      value.clear();
      encoder.encode(record, value);
      bytes = value.toArray();
    }
    int start = out.size();
    MessageLines.write(MessageLines.NO_OFFSET, new Message(key, bytes, headers, timestamp), out);
    Formats.checkSize(out.size() - start);
  }

  @Override
  public Envelope key(byte @Nullable [] newKey) {
    key = newKey;
    return this;
  }

  @Override
  public Envelope key(@Nullable String text) {
    return key(utf8(text, "key"));
  }

  @Override
  public Envelope header(String name, @Nullable String text) {
    return header(name, utf8(text, "value"));
  }

  @Override
  public Envelope header(String name, byte @Nullable [] bytes) {
    headers.add(new Message.Header(name, bytes));
    return this;
  }

  @Override
  public Envelope timestamp(long millis) {
    if (millis < 0 && !(exact && millis == Message.NO_TIMESTAMP)) {
      throw new IllegalArgumentException("a message can't have the timestamp " + millis);
    }
    timestamp = millis;
    return this;
  }

  @Override
  public Envelope tombstone() {
    tombstone = true;
    return this;
  }

  /** The JDK writes a question mark for half a surrogate pair, which would merge keys. */
  private byte @Nullable [] utf8(@Nullable String text, String parameter) {
    if (text == null && !exact) {
      // A replay of such a crash compares the message.
      throw new NullPointerException(
          "Cannot invoke \"String.getBytes(java.nio.charset.Charset)\" because \"%s\" is null"
              .formatted(parameter));
    }
    if (text == null) {
      return null;
    }
    return exact ? WholeCharacters.utf8(text, "a key or header") : text.getBytes(UTF_8);
  }
}
