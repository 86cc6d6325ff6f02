package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.store.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers frames into a packet, as {@link PacketFormat} draws it. */
final class PacketWriter implements Peer {
  /** Large enough to make a system call cheap, and small enough to stay in the core's cache. */
  static final int FULL_BYTES = 256 << 10;

  private final ByteWriter headers = new ByteWriter();
  private final List<Bytes> payloads = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private int payloadBytes;
  private long watermark;

  PacketWriter hello(Member caller, boolean forMessages) {
    headers.writeByte(PacketFormat.HELLO);
    writeText(caller.id());
    writeText(caller.host());
    headers.writeVarint(caller.port());
    headers.writeVarint(caller.cores());
    headers.writeVarint(forMessages ? 1 : 0);
    return this;
  }

  PacketWriter proof(byte[] proof) {
    headers.writeByte(PacketFormat.PROOF);
    writePayload(Bytes.of(proof));
    return this;
  }

  PacketWriter message(byte[] message) {
    headers.writeByte(PacketFormat.MESSAGE);
    writePayload(Bytes.of(message));
    return this;
  }

  PacketWriter query(String name, byte[] request) {
    headers.writeByte(PacketFormat.QUERY);
    writeText(name);
    writePayload(Bytes.of(request));
    return this;
  }

  PacketWriter attempt(String name) {
    headers.writeByte(PacketFormat.ATTEMPT);
    writeText(name);
    return this;
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    deliver(task, channel, batch, 0);
  }

  /** Sends a packet's worth of a large batch, from that offset, ahead of the batch itself. */
  void piece(Batch batch, int from) {
    headers.writeByte(PacketFormat.PIECE);
    writePayload(slice(batch, from, FULL_BYTES));
  }

  private static Bytes slice(Batch batch, int from, int length) {
    Bytes records = batch.records();
    return new Bytes(records.array(), records.from() + from, records.from() + from + length);
  }

  /** The batch's first {@code sent} bytes have gone as pieces. */
  void deliver(int task, int channel, Batch batch, int sent) {
    if (!batch.positions().isEmpty()) {
      headers.writeByte(PacketFormat.POSITIONS);
      batch.positions().writeTo(headers);
    }
    writeStart(PacketFormat.BATCH, task, channel, batch.watermark());
    writePayload(sent == 0 ? batch.records() : slice(batch, sent, batch.length() - sent));
    batch.stamps().writeTo(headers);
    batches.add(batch);
  }

  @Override
  public void announce(int shuffle, int producer, long itsWatermark, @Nullable Barrier barrier) {
    if (barrier != null && barrier.moves()) {
      headers.writeByte(PacketFormat.PLACES);
      headers.writeVarint(barrier.places().size());
      barrier.places().forEach(headers::writeVarint);
    }
    int type = barrier == null ? PacketFormat.TIME : PacketFormat.BARRIER;
    writeStart(type, shuffle, producer, itsWatermark);
    if (barrier != null) {
      headers.writeVarint(barrier.epoch());
      headers.writeVarint(barrier.captureNext().size());
      barrier.captureNext().forEach(this::writeText);
      headers.writeVarint(barrier.holds() ? 1 : 0);
      headers.writeVarint(barrier.standings().size());
      barrier.standings().forEach(this::writeStanding);
    }
  }

  @Override
  public void hurry() {
    headers.writeByte(PacketFormat.HURRY);
  }

  @Override
  public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {
    writeStart(PacketFormat.GRANT, shuffle, consumer, consumerWatermark);
    headers.writeVarint(bytes);
  }

  @Override
  public void handOver(int task, Handover handover) {
    headers.writeByte(PacketFormat.HANDOVER);
    headers.writeVarint(task);
    writePayload(Bytes.of(Json.bytes(handover)));
  }

  @Override
  public void note(SourceNote note) {
    headers.writeByte(PacketFormat.SOURCE);
    writePayload(Bytes.of(Json.bytes(note)));
  }

  @Override
  public void stopped(int seat, long millis) {
    headers.writeByte(PacketFormat.STOPPED);
    headers.writeZigzag(seat);
    headers.writeZigzag(millis);
  }

  boolean isEmpty() {
    return headers.size() == 0;
  }

  boolean isFull() {
    return headers.size() + payloadBytes >= FULL_BYTES;
  }

  /** Returns the packet, and starts the next. */
  ByteBuf finish(ByteBufAllocator allocator) {
    ByteBuf packet = allocator.ioBuffer(Integer.BYTES + headers.size() + payloadBytes);
    packet.writeInt(headers.size()).writeBytes(headers.array(), 0, headers.size());
    for (Bytes payload : payloads) {
      packet.writeBytes(payload.array(), payload.from(), payload.length());
    }
    batches.forEach(Batch::release);
    batches.clear();
    headers.clear();
    payloads.clear();
    payloadBytes = 0;
    watermark = 0;
    return packet;
  }

  private void writeStart(int type, int taskOrShuffle, int within, long newWatermark) {
    headers.writeByte(type);
    headers.writeVarint(taskOrShuffle);
    headers.writeVarint(within);
    headers.writeZigzag(newWatermark - watermark);
    watermark = newWatermark;
  }

  @SuppressWarnings("EnumOrdinal") // Both ends speak the same version of the format.
  private void writeStanding(String operator, Standing standing) {
    writeText(operator);
    headers.writeVarint(standing.state().ordinal());
    headers.writeZigzag(standing.watermark());
    headers.writeZigzag(standing.owedAfter());
  }

  private void writePayload(Bytes payload) {
    headers.writeVarint(payload.length());
    payloads.add(payload);
    payloadBytes += payload.length();
  }

  private void writeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    headers.writeVarint(bytes.length);
    headers.write(bytes);
  }
}
