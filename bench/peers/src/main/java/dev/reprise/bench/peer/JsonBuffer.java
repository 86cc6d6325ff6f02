package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.reprise.bench.peer.Model.Estimate;
import dev.reprise.bench.peer.Model.LaneWindow;
import dev.reprise.bench.peer.Model.Stalled;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.UUID;

/** Prints output lines without allocating. A line may be up to 64 KiB long. */
public final class JsonBuffer {
  private static final int FULL = 192 << 10;
  private static final byte[] MINUS = {'-'};
  private static final byte[] NOTHING = {};
  private static final byte[][] ESTIMATE =
      template("{'scan_id':?,'parcel':'?','since':?,'n':?,'depot':'?','k':?,'eta':?}");
  private static final byte[][] STALLED =
      template("{'parcel':'?','since':?,'n':?,'last_ts':?,'depot':'?'}");
  private static final byte[][] LANE =
      template("{'depot':'?','dest':'?','window_end':?,'scans':?,'weight_g':?}");

  private final ByteBuffer bytes =
      ByteBuffer.allocate(FULL + (64 << 10)).order(ByteOrder.LITTLE_ENDIAN);

  public JsonBuffer estimate(Estimate e) {
    byte[][] t = ESTIMATE;
    return put(t[0], e.scanId())
        .put(t[1], e.parcel())
        .put(t[2], e.since())
        .put(t[3], e.n())
        .put(t[4], e.depot())
        .put(t[5], e.k())
        .put(t[6], e.eta())
        .end(t[7]);
  }

  public JsonBuffer stalled(Stalled s) {
    byte[][] t = STALLED;
    return put(t[0], s.parcel())
        .put(t[1], s.since())
        .put(t[2], s.n())
        .put(t[3], s.lastTs())
        .put(t[4], s.depot())
        .end(t[5]);
  }

  public JsonBuffer lane(LaneWindow w) {
    byte[][] t = LANE;
    return put(t[0], w.lane().depot())
        .put(t[1], w.lane().dest())
        .put(t[2], w.end())
        .put(t[3], w.scans())
        .put(t[4], w.weight())
        .end(t[5]);
  }

  public boolean isFull() {
    return bytes.position() >= FULL;
  }

  public void drainTo(OutputStream out) throws IOException {
    out.write(bytes.array(), 0, bytes.position());
    bytes.clear();
  }

  /** As {@link #takeLine}, in UTF-8. */
  public byte[] takeBytes() {
    byte[] line = Arrays.copyOf(bytes.array(), bytes.position() - 1);
    bytes.clear();
    return line;
  }

  /** Removes the only line held, and returns it without its newline. */
  public String takeLine() {
    String line = new String(bytes.array(), 0, bytes.position() - 1, StandardCharsets.UTF_8);
    bytes.clear();
    return line;
  }

  public JsonBuffer put(byte[] before, long number) {
    bytes.put(before).position(NumberOutput.outputLong(number, bytes.array(), bytes.position()));
    return this;
  }

  private JsonBuffer put(byte[] before, Text text) {
    text.print(bytes.put(before));
    return this;
  }

  public JsonBuffer put(byte[] before, String text) {
    bytes.put(before).put(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    return this;
  }

  JsonBuffer put(byte[] before, Escaped text) {
    bytes.put(before).put(text.bytes());
    return this;
  }

  JsonBuffer put(byte[] before, UUID id) {
    bytes.put(before).put(id.toString().getBytes(StandardCharsets.ISO_8859_1));
    return this;
  }

  JsonBuffer putMoney(byte[] before, long cents) {
    bytes.put(before);
    put(cents < 0 ? MINUS : NOTHING, Math.abs(cents) / 100);
    return putDigits('.', (int) (Math.abs(cents) % 100), 2);
  }

  JsonBuffer putTime(byte[] before, long nanos) {
    var time = LocalDateTime.ofEpochSecond(Math.floorDiv(nanos, 1_000_000_000), 0, ZoneOffset.UTC);
    put(before, time.getYear())
        .putDigits('-', time.getMonthValue(), 2)
        .putDigits('-', time.getDayOfMonth(), 2);
    putDigits('T', time.getHour(), 2)
        .putDigits(':', time.getMinute(), 2)
        .putDigits(':', time.getSecond(), 2);
    putDigits('.', Math.floorMod(nanos, 1_000_000_000), 9).bytes.put((byte) 'Z');
    return this;
  }

  private JsonBuffer putDigits(char before, int number, int width) {
    int start = bytes.put((byte) before).position();
    for (int at = start + width - 1, rest = number; at >= start; at--, rest /= 10) {
      bytes.array()[at] = (byte) ('0' + rest % 10);
    }
    bytes.position(start + width);
    return this;
  }

  public JsonBuffer end(byte[] rest) {
    bytes.put(rest);
    return this;
  }

  public static byte[][] template(String line) {
    return Arrays.stream((line.replace('\'', '"') + "\n").split("\\?"))
        .map(part -> part.getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }
}
