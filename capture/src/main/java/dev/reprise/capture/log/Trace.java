package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;

/**
 * What each event did, in a few bytes. With the bytes on each route, which are stored elsewhere, it
 * gives any event's exact outputs.
 *
 * <pre>
 * event = (route + 1: varint, for each output)  0  fingerprint: u16
 * </pre>
 *
 * The fingerprint is of the value and timer that the event left its key with; a source's is 0.
 */
public final class Trace {
  /** What {@link #nextRoute} returns when the event has no more outputs. */
  public static final int END_OF_EVENT = -1;

  private final ByteReader in = new ByteReader();
  private int fingerprint;

  public Trace(Bytes trace) {
    in.reset(trace.array(), trace.from(), trace.to());
  }

  public boolean hasEvent() {
    return in.remaining() > 0;
  }

  /** The route of the current event's next output, or {@link #END_OF_EVENT}. */
  public int nextRoute() {
    int route = (int) in.readVarint() - 1;
    if (route == END_OF_EVENT) {
      fingerprint = in.readByte() | in.readByte() << 8;
    }
    return route;
  }

  /** As {@link #nextRoute()}, for a task that has so many routes. */
  public int nextRoute(int routes) {
    int route = nextRoute();
    if (route < END_OF_EVENT || route >= routes) {
      throw new Malformed("a log has an output on route " + route + ", which its task lacks");
    }
    return route;
  }

  /** The fingerprint of the event that has just ended. */
  public int fingerprint() {
    return fingerprint;
  }

  public static void writeOutput(ByteWriter trace, int route) {
    if (route < 0x7F) {
      trace.writeByte(route + 1);
    } else {
      trace.writeVarint(route + 1L);
    }
  }

  public static void writeEnd(ByteWriter trace, int fingerprint) {
    trace.writeLowBytes(fingerprint << 8, 3);
  }
}
