package dev.reprise.protocol.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The callers that have not yet shown who they are. Anyone can be one, so there is room for only so
 * many, and a new one pushes the oldest out. A rightful caller is done long before its turn comes.
 */
public final class Strangers<T> {
  private final SequencedSet<T> waiting = new LinkedHashSet<>();
  private final int most;
  private final Consumer<T> hangUp;

  public Strangers(int most, Consumer<T> hangUp) {
    this.most = most;
    this.hangUp = hangUp;
  }

  /** How many sockets one port may give to strangers: an eighth of the process's files. */
  public static int mostSockets() {
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return Math.clamp(files / 8, 16, 4096);
  }

  public synchronized void arrived(T caller) {
    waiting.add(caller);
    if (waiting.size() > most) {
      hangUp.accept(waiting.removeFirst());
    }
  }

  /** It has proved itself, or has gone. Once this returns, it will not be hung up on. */
  public synchronized void left(T caller) {
    waiting.remove(caller);
  }
}
