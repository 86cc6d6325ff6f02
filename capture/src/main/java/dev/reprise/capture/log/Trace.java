package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import java.util.ArrayList;
import java.util.List;

/**
 * What each event of a cause did. With the bytes on each route, which are stored elsewhere, it
 * gives any event's exact outputs. {@link TraceCodec} packs it for a log.
 *
 * <pre>
 * symbols = for each event: (route: u16, for each output)  0x8000 + top byte of its state's hash: u16
 * hashes  = for each event: the top hashBytes of that hash
 * </pre>
 *
 * @param hashBytes 8 for a keyed operator, but 0 in format 3 and 2 in formats 1 and 2
 */
public record Trace(Bytes symbols, int hashBytes, Bytes hashes) {
  public static final Trace EMPTY = new Trace(Bytes.EMPTY, 0, Bytes.EMPTY);

  /** What {@link Cursor#nextRoute} returns when the event has no more outputs. */
  public static final int END_OF_EVENT = -1;

  /** The symbols from here up end an event, and those below are routes. */
  static final int END = 0x8000;

  static final int SYMBOL_BYTES = 2;

  /** Whether it has all 64 bits of each state's hash. */
  public boolean hasWholeHashes() {
    return hashBytes == Long.BYTES;
  }

  /** Whether the same routes had outputs, and no state is known to differ. */
  public boolean agreesWith(Trace other) {
    if (!symbols.equals(other.symbols)) {
      return false;
    }
    if (hashBytes == 0 || other.hashBytes == 0) {
      return true;
    }
    for (int event = 0; event < hashes.length() / hashBytes; event++) {
      if (wide(event).differsFrom(other.wide(event))) {
        return false;
      }
    }
    return true;
  }

  /** Adds the outputs on each route to {@code sent}, and returns the number of events. */
  public int count(long[] sent) {
    int events = 0;
    for (int at = symbols.from(); at < symbols.to(); at += SYMBOL_BYTES) {
      int symbol = symbol(at);
      if (symbol >= END) {
        events++;
      } else if (symbol < sent.length) {
        sent[symbol]++;
      } else {
        throw new Malformed("a log has an output on route " + symbol + ", which its task lacks");
      }
    }
    return events;
  }

  /** The symbols that are not ends of its {@code events}. */
  public long outputs(int events) {
    return (long) symbols.length() / SYMBOL_BYTES - events;
  }

  int symbol(int at) {
    return (symbols.array()[at] & 0xFF) | (symbols.array()[at + 1] & 0xFF) << 8;
  }

  private Fingerprint wide(int event) {
    if (event >= hashes.length() / hashBytes) {
      throw new Malformed("a trace has fewer hashes than events");
    }
    int bits = hashBytes * Byte.SIZE;
    int at = hashes.from() + event * hashBytes;
    return new Fingerprint(
        LittleEndian.getPartialLong(hashes.array(), at, hashBytes) << (Long.SIZE - bits), bits);
  }

  public Cursor cursor() {
    return new Cursor(this);
  }

  /** Reads a trace event by event. */
  public static final class Cursor {
    private final Trace trace;
    private int at;
    private int events;

    private Cursor(Trace trace) {
      this.trace = trace;
      this.at = trace.symbols.from();
    }

    /** The route of the current event's next output, or {@link #END_OF_EVENT}. */
    public int nextRoute() {
      if (at == trace.symbols.to()) {
        throw new Malformed("a trace has fewer events than its step counts");
      }
      int symbol = trace.symbol(at);
      at += SYMBOL_BYTES;
      events += symbol < END ? 0 : 1;
      return symbol < END ? symbol : END_OF_EVENT;
    }

    /** Of the event that has just ended. */
    public Fingerprint fingerprint() {
      return trace.hashBytes == 0
          ? new Fingerprint((long) trace.symbol(at - SYMBOL_BYTES) << 56, Byte.SIZE)
          : trace.wide(events - 1);
    }
  }

  /** Makes a trace of events from other traces. It keeps the bits that all of them know. */
  public static final class Builder {
    private final ByteWriter symbols = new ByteWriter();
    private final List<Fingerprint> states = new ArrayList<>();

    public Builder output(int route) {
      symbols.writeLowBytes(route, SYMBOL_BYTES);
      return this;
    }

    public Builder end(Fingerprint state) {
      symbols.writeLowBytes(END | state.hash() >>> 56, SYMBOL_BYTES);
      states.add(state);
      return this;
    }

    public Trace build() {
      int bits = states.stream().mapToInt(Fingerprint::bits).min().orElse(Byte.SIZE);
      if (bits == Byte.SIZE) {
        return new Trace(Bytes.of(symbols), 0, Bytes.EMPTY);
      }
      var hashes = new ByteWriter();
      states.forEach(it -> hashes.writeLowBytes(it.hash() >>> (Long.SIZE - bits), bits / 8));
      return new Trace(Bytes.of(symbols), bits / 8, Bytes.of(hashes));
    }
  }

  /**
   * Reads a trace of format 1 or 2.
   *
   * <pre>
   * event = (route + 1: varint, for each output)  0  top of its state's hash: u16
   * </pre>
   */
  static Trace ofOldFormat(Bytes old) {
    var in = new ByteReader().reset(old.array(), old.from(), old.to());
    var symbols = new ByteWriter(2 * old.length() + 8);
    var hashes = new ByteWriter(old.length() + 8);
    while (in.remaining() > 0) {
      long route = in.readVarint() - 1;
      if (route == END_OF_EVENT) {
        int hash = in.readByte() | in.readByte() << 8;
        symbols.writeLowBytes(END | hash >>> 8, SYMBOL_BYTES);
        hashes.writeLowBytes(hash, 2);
      } else if (route >= 0 && route < END) {
        symbols.writeLowBytes(route, SYMBOL_BYTES);
      } else {
        throw new Malformed("a log has an output on route " + route + ", which its task lacks");
      }
    }
    return new Trace(Bytes.of(symbols), 2, Bytes.of(hashes));
  }
}
