package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.engine.output.ReadingPositions;
import dev.reprise.engine.output.Stamps;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.store.Json;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes apart the packets that {@link PacketFormat} draws. After a malformed one it passes nothing
 * on.
 */
final class PacketReader extends ByteToMessageDecoder {
  /** Where frames go. */
  interface Frames {
    void hello(Member caller, boolean forMessages);

    void message(byte[] message);

    default void proof(byte[] proof) {}

    default void hurried() {}

    void query(String name, byte[] request);

    /** Returns the attempt's tasks here. */
    Peer attempt(String name);
  }

  /** A frame whose payload is still arriving. */
  private static final class Unfinished {
    final byte[] payload;
    final int length;
    final Consumer<byte[]> destination;
    int filled;

    Unfinished(int length, Consumer<byte[]> destination) {
      this(new byte[length], length, destination);
    }

    Unfinished(byte[] payload, int length, Consumer<byte[]> destination) {
      this.payload = payload;
      this.length = length;
      this.destination = destination;
    }
  }

  private final Frames frames;
  private final ByteReader headers = new ByteReader();
  private @Nullable Peer attempt;
  private final List<byte[]> pieces = new ArrayList<>();
  private int pieceBytes;
  private ReadingPositions positions = ReadingPositions.NONE;
  private final List<Integer> places = new ArrayList<>();
  private long watermark;
  private @Nullable Unfinished unfinished;
  private boolean failed;

  PacketReader(Frames frames) {
    this.frames = frames;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (failed) {
      in.skipBytes(in.readableBytes());
      return;
    }
    try {
      while (finishPayload(in) && (headers.remaining() > 0 || startPacket(in))) {
        if (headers.remaining() > 0) {
          readFrame();
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      failed = true;
      throw e;
    }
  }

  private boolean finishPayload(ByteBuf in) {
    Unfinished frame = unfinished;
    if (frame == null) {
      return true;
    }
    int count = Math.min(in.readableBytes(), frame.length - frame.filled);
    in.readBytes(frame.payload, frame.filled, count);
    frame.filled += count;
    if (frame.filled < frame.length) {
      return false;
    }
    unfinished = null;
    frame.destination.accept(frame.payload);
    return true;
  }

  private boolean startPacket(ByteBuf in) {
    if (in.readableBytes() < Integer.BYTES) {
      return false;
    }
    int length = bounded(in.getUnsignedInt(in.readerIndex()), PacketFormat.MAX_HEADERS_BYTES);
    if (in.readableBytes() < Integer.BYTES + length) {
      return false;
    }
    byte[] bytes = new byte[length];
    in.skipBytes(Integer.BYTES).readBytes(bytes);
    headers.reset(bytes, 0, length);
    attempt = null;
    watermark = 0;
    return true;
  }

  private void readFrame() {
    int type = headers.readByte();
    switch (type) {
      case PacketFormat.HELLO ->
          frames.hello(new Member(readText(), readText(), readInt(), readInt()), readInt() != 0);
      case PacketFormat.MESSAGE ->
          unfinished = new Unfinished(readPayloadLength(), frames::message);
      case PacketFormat.PROOF -> unfinished = new Unfinished(readPayloadLength(), frames::proof);
      case PacketFormat.ATTEMPT -> attempt = frames.attempt(readText());
      case PacketFormat.BATCH, PacketFormat.TIME, PacketFormat.BARRIER, PacketFormat.GRANT ->
          readForTask(type);
      case PacketFormat.QUERY -> {
        String name = readText();
        unfinished = new Unfinished(readPayloadLength(), request -> frames.query(name, request));
      }
      case PacketFormat.PIECE -> {
        int length = readPayloadLength();
        pieceBytes = bounded(pieceBytes + length, PacketFormat.MAX_PAYLOAD_BYTES);
        unfinished = new Unfinished(length, pieces::add);
      }
      case PacketFormat.POSITIONS -> positions = ReadingPositions.readFrom(headers);
      case PacketFormat.PLACES -> {
        for (int left = readInt(); left > 0; left--) {
          places.add(readInt());
        }
      }
      case PacketFormat.HANDOVER -> {
        Peer tasks = attempt();
        int task = readInt();
        unfinished =
            new Unfinished(
                readPayloadLength(), it -> tasks.handOver(task, parse(it, Handover.class)));
      }
      case PacketFormat.STOPPED ->
          attempt().stopped((int) headers.readZigzag(), headers.readZigzag());
      case PacketFormat.SOURCE -> {
        Peer tasks = attempt();
        unfinished =
            new Unfinished(readPayloadLength(), it -> tasks.note(parse(it, SourceNote.class)));
      }
      case PacketFormat.HURRY -> frames.hurried();
      default -> throw new Malformed("unknown frame type " + type);
    }
  }

  private Peer attempt() {
    if (attempt == null) {
      throw new Malformed("a frame belongs to no attempt");
    }
    return attempt;
  }

  private static <T> T parse(byte[] json, Class<T> type) {
    try {
      return Json.parse(json, type);
    } catch (IOException e) {
      throw new Malformed("word of a task's move can't be read: " + e.getMessage());
    }
  }

  private void readForTask(int type) {
    Peer tasks = attempt();
    int taskOrShuffle = readInt();
    int within = readInt();
    watermark += headers.readZigzag();
    if (type == PacketFormat.GRANT) {
      tasks.grant(taskOrShuffle, within, readInt(), watermark);
      return;
    } else if (type != PacketFormat.BATCH) {
      Barrier barrier = type == PacketFormat.BARRIER ? readBarrier() : null;
      tasks.announce(taskOrShuffle, within, watermark, barrier);
      return;
    }
    int length = bounded(pieceBytes + readPayloadLength(), PacketFormat.MAX_PAYLOAD_BYTES);
    Stamps stamps = Stamps.readFrom(headers);
    Batch batch = Batch.blank(length, stamps, positions, watermark);
    positions = ReadingPositions.NONE;
    var rest =
        new Unfinished(batch.array(), length, _ -> tasks.deliver(taskOrShuffle, within, batch));
    for (byte[] piece : pieces) {
      System.arraycopy(piece, 0, rest.payload, rest.filled, piece.length);
      rest.filled += piece.length;
    }
    pieces.clear();
    pieceBytes = 0;
    unfinished = rest;
  }

  private Barrier readBarrier() {
    long epoch = headers.readVarint();
    Set<String> captureNext = new HashSet<>();
    for (int left = readInt(); left > 0; left--) {
      captureNext.add(readText());
    }
    boolean holds = headers.readVarint() != 0;
    Map<String, Standing> standings = new HashMap<>();
    for (int left = readInt(); left > 0; left--) {
      standings.put(readText(), readStanding());
    }
    Barrier barrier = new Barrier(epoch, captureNext, holds, standings).moving(places);
    places.clear();
    return barrier;
  }

  private Standing readStanding() {
    Standing.State[] states = Standing.State.values();
    Standing.State state = states[bounded(headers.readVarint(), states.length - 1)];
    return new Standing(state, headers.readZigzag(), headers.readZigzag());
  }

  private String readText() {
    int length = readInt();
    return new String(headers.array(), headers.skip(length), length, UTF_8);
  }

  private int readPayloadLength() {
    return bounded(headers.readVarint(), PacketFormat.MAX_PAYLOAD_BYTES);
  }

  private int readInt() {
    return bounded(headers.readVarint(), Integer.MAX_VALUE);
  }

  private static int bounded(long value, int limit) {
    if (value < 0 || value > limit) {
      throw new Malformed("a frame holds the number " + value + ", but the limit is " + limit);
    }
    return (int) value;
  }
}
