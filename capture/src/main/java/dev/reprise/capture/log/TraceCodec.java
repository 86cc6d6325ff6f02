package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;

/**
 * Packs the {@link Trace}s of one segment. Events mostly do alike, so in a word of three or four
 * symbols little varies but the fingerprints and which of an operator's tasks was sent to.
 *
 * <pre>
 * trace = nothing, if it has no symbols
 *         | 4 * symbols + column: varint | symbols: see {@link VaryingBits}
 *         | nothing, or hashBytes: u8 | hashes (the rest)
 * </pre>
 *
 * Columns 0 and 1 are of batches and lines, and 2 and 3 of timers. The odd ones have three symbols
 * a word.
 */
final class TraceCodec {
  private static final int COLUMNS = 4;

  private final VaryingBits[] columns = {
    new VaryingBits(), new VaryingBits(), new VaryingBits(), new VaryingBits()
  };

  void write(Trace trace, boolean ofTimers, ByteWriter out) {
    Bytes symbols = trace.symbols();
    if (symbols.length() == 0) {
      return;
    }
    int column = (ofTimers ? 2 : 0) + (symbolsOfFirstEvent(trace) % 3 == 0 ? 1 : 0);
    out.writeVarint((long) symbols.length() / Trace.SYMBOL_BYTES * COLUMNS + column);
    columns[column].write(symbols.array(), symbols.from(), symbols.to(), width(column), out);
    if (trace.hashBytes() > 0) {
      out.writeByte(trace.hashBytes());
      out.write(trace.hashes().array(), trace.hashes().from(), trace.hashes().length());
    }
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

  Trace read(Bytes payload) {
    if (payload.length() == 0) {
      return Trace.EMPTY;
    }
    var in = new ByteReader().reset(payload.array(), payload.from(), payload.to());
    long head = in.readVarint();
    int column = (int) (head & (COLUMNS - 1));
    long length = (head >>> 2) * Trace.SYMBOL_BYTES;
    var symbols = new Bytes(columns[column].read(in, length, width(column)), 0, (int) length);
    int hashBytes = in.remaining() == 0 ? 0 : in.readByte();
    if (hashBytes != 0 && hashBytes != 2 && hashBytes != Long.BYTES) {
      throw new Malformed("a trace has hashes of " + hashBytes + " bytes");
    }
    return new Trace(symbols, hashBytes, new Bytes(in.array(), in.position(), in.limit()));
  }
}
