package dev.reprise.formats;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.record.MessageLines;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stages each record as a message, with what the pipeline's code puts on its envelope. */
final class EnvelopeWriter<T> implements LineWriter<T>, Envelope {
  private final BiConsumer<? super T, Envelope> address;
  private final Encoder<T> encoder;
  private final ByteWriter value = new ByteWriter();
  private final List<Message.Header> headers = new ArrayList<>();
  private byte @Nullable [] key;
  private long timestamp;
  private boolean tombstone;

  EnvelopeWriter(Format.Enveloped<? super T> format, Encoder<T> encoder) {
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
  public Envelope key(byte[] newKey) {
    key = newKey;
    return this;
  }

  @Override
  public Envelope header(String name, byte @Nullable [] bytes) {
    headers.add(new Message.Header(name, bytes));
    return this;
  }

  @Override
  public Envelope timestamp(long millis) {
    if (millis < 0) {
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
}
