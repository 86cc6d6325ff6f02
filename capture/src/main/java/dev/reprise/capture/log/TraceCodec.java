package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;

/**
 * Packs the {@link Trace}s of one segment. Events mostly do alike, so in a word of three or four
 * symbols little varies but which of an operator's tasks was sent to.
 *
 * <pre>
 * trace = nothing, if it has no symbols
 *         | 4 * symbols + column: varint | symbols: see {@link VaryingBits}
 *         | nothing, or form: u8 | hashes (the rest)
 *
 * form       hashes
 * 2 or 8     so many bytes for each event, whose symbol has the top one too
 * WHOLE      8 bytes for each event, whose symbol has none
 * OF_TIMERS  likewise, but see {@link TimerHashes}
 * </pre>
 *
 * Columns 0 and 1 are of batches and lines, and 2 and 3 of timers. The odd ones have three symbols
 * a word.
 */
final class TraceCodec {
  private static final int COLUMNS = 4;
  private static final int WHOLE = 9;
  private static final int OF_TIMERS = 10;

  /** The bit that marks an event's end, in each of four symbols. */
  private static final long ENDS = 0x8000_8000_8000_8000L;

  private final VaryingBits[] columns = {
    new VaryingBits(), new VaryingBits(), new VaryingBits(), new VaryingBits()
  };

  /**
   * Packs a cause's trace.
   *
   * @param keys {@link TimerHashes#ofKeys} of the timers that the reader will have from the cause
   * @param scratch any writer
   */
  void write(Trace trace, Bytes keys, ByteWriter scratch, ByteWriter out) {
    if (trace.symbols().length() == 0) {
      return;
    }
    Bytes symbols = trace.hasWholeHashes() ? withoutHashes(trace, scratch) : trace.symbols();
    int column = (keys.length() > 0 ? 2 : 0) + (symbolsOfFirstEvent(trace) % 3 == 0 ? 1 : 0);
    out.writeVarint((long) symbols.length() / Trace.SYMBOL_BYTES * COLUMNS + column);
    columns[column].write(symbols.array(), symbols.from(), symbols.to(), width(column), out);
    if (trace.hasWholeHashes() && trace.hashes().length() == keys.length()) {
      out.writeByte(OF_TIMERS);
      TimerHashes.write(trace.hashes(), keys, out);
    } else if (trace.hashBytes() > 0) {
      out.writeByte(trace.hasWholeHashes() ? WHOLE : trace.hashBytes());
      out.write(trace.hashes().array(), trace.hashes().from(), trace.hashes().length());
    }
  }

  private static Bytes withoutHashes(Trace trace, ByteWriter copy) {
    copy.clear();
    copy.write(trace.symbols().array(), trace.symbols().from(), trace.symbols().length());
    byte[] symbols = copy.reserve(Long.BYTES);
    for (int at = 0; at < copy.size(); at += Long.BYTES) {
      long four = Unchecked.getLong(symbols, at);
      Unchecked.putLong(symbols, at, four & ~(((four & ENDS) >>> 15) * 0xFF));
    }
    return Bytes.of(copy);
  }

  /** Gives each event's last symbol the top byte of its hash again. */
  private static Trace withHashes(Bytes symbols, Bytes hashes) {
    var trace = new Trace(symbols, Long.BYTES, hashes);
    var each = new ByteReader().reset(hashes.array(), hashes.from(), hashes.to());
    for (int at = symbols.from(); at < symbols.to(); at += Trace.SYMBOL_BYTES) {
      if (trace.symbol(at) >= Trace.END) {
        symbols.array()[at] = (byte) (each.readFixedLong() >>> 56);
      }
    }
    if (each.remaining() > 0) {
      throw new Malformed("a trace has more hashes than events");
    }
    return trace;
  }

  private static int symbolsOfFirstEvent(Trace trace) {
    int at = trace.symbols().from();
    while (at < trace.symbols().to() && trace.symbol(at) < Trace.END) {
      at += Trace.SYMBOL_BYTES;
    }
    return (at - trace.symbols().from()) / Trace.SYMBOL_BYTES + 1;
  }

  private static int width(int column) {
    return (4 - column % 2) * Trace.SYMBOL_BYTES;
  }

  Trace read(Bytes payload, Bytes fired) {
    if (payload.length() == 0) {
      return Trace.EMPTY;
    }
    var in = new ByteReader().reset(payload.array(), payload.from(), payload.to());
    long head = in.readVarint();
    int column = (int) (head & (COLUMNS - 1));
    long length = (head >>> 2) * Trace.SYMBOL_BYTES;
    var symbols = new Bytes(columns[column].read(in, length, width(column)), 0, (int) length);
    int form = in.remaining() == 0 ? 0 : in.readByte();
    var rest = new Bytes(in.array(), in.position(), in.limit());
    return switch (form) {
      case 0, 2, Long.BYTES -> new Trace(symbols, form, rest);
      case WHOLE -> withHashes(symbols, rest);
      case OF_TIMERS -> withHashes(symbols, TimerHashes.read(in, TimerHashes.ofKeys(fired)));
      default -> throw new Malformed("a trace has hashes of the unknown form " + form);
    };
  }
}
