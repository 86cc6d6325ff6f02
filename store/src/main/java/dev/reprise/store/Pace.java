package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Hands one write's body to the network a part at a time, since bytes that a link has accepted
 * can't be taken back. A store that has no link ignores it.
 */
public final class Pace {
  /** Whoever decides when the parts go. */
  public interface Parts {
    /** The size of the first part of a try. It may wait. */
    long first() throws IOException;

    /** Says that the last part has been sent, and waits for the size of the next. */
    long next(long unsent) throws IOException;

    /** Says that the whole body has been sent. */
    void sent();
  }

  /** A connection. */
  public interface Sink {
    void write(ByteBuffer bytes) throws IOException;
  }

  private record Paced(long length, Parts parts) {}

  private static final ScopedValue<Paced> CURRENT = ScopedValue.newInstance();

  private final @Nullable Parts parts;
  private final long length;
  private long unsent;
  private long allowed;

  private Pace(@Nullable Parts parts, long length) {
    this.parts = parts;
    this.length = unsent = length;
  }

  /** Makes a write whose body is so long. A store's own requests within it are not paced. */
  public static <T> T call(long length, Parts parts, Outages.Call<T> write) throws IOException {
    return ScopedValue.where(CURRENT, new Paced(length, parts)).call(write::call);
  }

  /** For a store: begins one try at sending a body in this thread. */
  public static Pace of(long length) {
    boolean paced = CURRENT.isBound() && CURRENT.get().length == length;
    return new Pace(paced ? CURRENT.get().parts : null, length);
  }

  /** For a store: sends a whole body, and leaves the buffers' positions alone. */
  public static void send(Sink connection, ByteBuffer... content) throws IOException {
    Pace pace = of(Checked.length(content));
    for (ByteBuffer buffer : content) {
      for (int at = buffer.position(); at < buffer.limit(); ) {
        int count = pace.await(buffer.limit() - at);
        connection.write(buffer.slice(at, count));
        pace.wrote(count);
        at += count;
      }
    }
  }

  /** Whether anything may make this body wait. */
  public boolean isPaced() {
    return parts != null;
  }

  /** Waits until some of the next bytes may go, and returns how many. */
  public int await(int wanted) throws IOException {
    if (parts == null || unsent == 0) {
      return wanted;
    }
    if (allowed == 0) {
      allowed = unsent == length ? parts.first() : parts.next(unsent);
    }
    return (int) Math.min(wanted, allowed);
  }

  public void wrote(int count) {
    allowed -= count;
    unsent -= count;
    if (parts != null && count > 0 && unsent == 0) {
      parts.sent();
    }
  }
}
