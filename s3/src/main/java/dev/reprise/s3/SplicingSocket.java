package dev.reprise.s3;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.reprise.store.Libc;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A blocking TCP connection that sends native buffers without copying them: {@code vmsplice} lends
 * their pages to a pipe, and {@code splice} passes those on to the socket. The kernel may read the
 * pages until the peer has taken them, which can be after {@link #close}. One thread at a time uses
 * it.
 */
final class SplicingSocket implements AutoCloseable {
  private static final Libc SOCKET = new Libc("socket");
  private static final Libc SETSOCKOPT = new Libc("setsockopt");
  private static final Libc GETSOCKOPT = new Libc("getsockopt");
  private static final Libc CONNECT = new Libc("connect");
  private static final Libc PIPE2 = new Libc("pipe2");
  private static final Libc FCNTL = new Libc("fcntl");
  private static final Libc READ = new Libc("read");
  private static final Libc WRITE = new Libc("write");
  private static final Libc VMSPLICE = new Libc("vmsplice");
  private static final Libc SPLICE = new Libc("splice");
  private static final Libc SHUTDOWN = new Libc("shutdown");
  private static final Libc CLOSE = new Libc("close");

  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;
  private static final int SOCK_STREAM = 1;
  private static final int O_CLOEXEC = 0x80000;
  private static final int SHUT_RDWR = 2;
  private static final int SOL_SOCKET = 1;
  private static final int SO_LINGER = 13;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_NODELAY = 1;
  private static final int TCP_CONGESTION = 13;
  private static final int F_SETPIPE_SZ = 1031;

  private static final int PIPE_BYTES = 256 << 10;
  private static final int HEAD_BYTES = 2 << 10;
  private static final int SCRATCH_BYTES = 64 << 10;

  /** These are tried last, since one that is silent costs each connection its whole patience. */
  private static final Set<InetSocketAddress> FAILED = ConcurrentHashMap.newKeySet();

  private static final int MOST_FAILED = 1024;

  private final Arena arena;
  private final MemorySegment scratch;
  private final List<Integer> descriptors = new ArrayList<>();
  private int socket;
  private int pipeOut;
  private int pipeIn = -1;

  /** {@code arena} must outlive it. */
  SplicingSocket(Arena arena) {
    this.arena = arena;
    scratch = arena.allocate(SCRATCH_BYTES, Long.BYTES);
  }

  /**
   * Connects to any of a server's addresses. From here on, any call fails once it has made no
   * progress for {@code patience}.
   */
  void connect(InetAddress[] addresses, int port, Duration patience) throws IOException {
    List<InetSocketAddress> places = new ArrayList<>();
    Stream.of(addresses).forEach(address -> places.add(new InetSocketAddress(address, port)));
    Set<InetSocketAddress> failed = Set.copyOf(FAILED);
    places.sort(Comparator.comparing(failed::contains));
    for (InetSocketAddress place : places) {
      try {
        connect(place.getAddress(), port, patience);
        FAILED.remove(place);
        return;
      } catch (IOException e) {
        if (FAILED.size() >= MOST_FAILED) {
          FAILED.clear();
        }
        FAILED.add(place);
        if (place.equals(places.getLast())) {
          throw e;
        }
      }
    }
  }

  private void connect(InetAddress host, int port, Duration patience) throws IOException {
    byte[] ip = host.getAddress();
    short family = ip.length == 4 ? AF_INET : AF_INET6;
    socket = own(SOCKET.call(family, SOCK_STREAM | O_CLOEXEC, 0));
    var timeval =
        arena.allocateFrom(JAVA_LONG, patience.toSeconds(), patience.toNanosPart() / 1000);
    setOption(SOL_SOCKET, SO_RCVTIMEO, timeval);
    setOption(SOL_SOCKET, SO_SNDTIMEO, timeval);
    setOption(IPPROTO_TCP, TCP_NODELAY, arena.allocateFrom(JAVA_INT, 1));
    // Closing drops what is unsent, so that a failed try stops using the link.
    setOption(SOL_SOCKET, SO_LINGER, arena.allocateFrom(JAVA_INT, 1, 0));
    avoidPacing();

    // sockaddr_in: family, port, ip at 4. sockaddr_in6: family, port, flow, ip at 8, scope.
    MemorySegment address = arena.allocate(28, Integer.BYTES);
    address.set(JAVA_SHORT, 0, family);
    address.set(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2, (short) port);
    MemorySegment.copy(ip, 0, address, JAVA_BYTE, family == AF_INET ? 4 : 8, ip.length);
    CONNECT.call(socket, address.address(), address.byteSize());
  }

  private void openPipe() throws IOException {
    PIPE2.call(scratch.address(), O_CLOEXEC);
    pipeOut = own(scratch.getAtIndex(JAVA_INT, 0));
    pipeIn = own(scratch.getAtIndex(JAVA_INT, 1));
    try {
      FCNTL.call(pipeIn, F_SETPIPE_SZ, PIPE_BYTES);
    } catch (IOException _) {
      // The user's allowance of pipe pages is spent. A small pipe only takes more calls.
    }
  }

  /** Sends the buffer's remaining bytes, leaving its position alone. */
  void send(ByteBuffer buffer) throws IOException {
    MemorySegment bytes = MemorySegment.ofBuffer(buffer);
    try {
      for (long sent = 0; sent < bytes.byteSize(); ) {
        sent += bytes.isNative() ? lend(bytes.asSlice(sent)) : copy(bytes.asSlice(sent));
      }
    } finally {
      Reference.reachabilityFence(buffer);
    }
  }

  /** Sends a copy of a native buffer's remaining bytes, so that it can be reused at once. */
  void write(ByteBuffer buffer) throws IOException {
    MemorySegment bytes = MemorySegment.ofBuffer(buffer);
    try {
      for (long sent = 0; sent < bytes.byteSize(); ) {
        sent += WRITE.call(socket, bytes.address() + sent, bytes.byteSize() - sent);
      }
    } finally {
      Reference.reachabilityFence(buffer);
    }
  }

  /** The next bytes from the peer, or none at the end. */
  byte[] receive() throws IOException {
    int count = READ.call(socket, scratch.address(), HEAD_BYTES);
    return scratch.asSlice(0, count).toArray(JAVA_BYTE);
  }

  /** Receives into all that remains of a native buffer, leaving its position alone. */
  void fill(ByteBuffer buffer) throws IOException {
    MemorySegment bytes = MemorySegment.ofBuffer(buffer);
    try {
      for (long got = 0; got < bytes.byteSize(); ) {
        int count = READ.call(socket, bytes.address() + got, bytes.byteSize() - got);
        if (count == 0) {
          throw new EOFException("the server hung up");
        }
        got += count;
      }
    } finally {
      Reference.reachabilityFence(buffer);
    }
  }

  /**
   * Makes every call fail, also one that is blocked. Any thread may call it, until it is closed.
   */
  void hangUp() {
    try {
      SHUTDOWN.call(socket, SHUT_RDWR);
    } catch (IOException _) {
      // The peer has hung up first.
    }
  }

  @Override
  public void close() throws IOException {
    for (int descriptor : descriptors) {
      CLOSE.call(descriptor);
    }
  }

  private int lend(MemorySegment bytes) throws IOException {
    if (pipeIn < 0) {
      openPipe();
    }
    // One iovec.
    scratch.setAtIndex(JAVA_LONG, 0, bytes.address());
    scratch.setAtIndex(JAVA_LONG, 1, bytes.byteSize());
    int lent = VMSPLICE.call(pipeIn, scratch.address(), 1, 0);
    for (int left = lent; left > 0; ) {
      left -= SPLICE.call(pipeOut, 0, socket, 0, left, 0);
    }
    return lent;
  }

  private int copy(MemorySegment bytes) throws IOException {
    long count = Math.min(bytes.byteSize(), SCRATCH_BYTES);
    MemorySegment.copy(bytes, 0, scratch, 0, count);
    return WRITE.call(socket, scratch.address(), count);
  }

  /** Where BBR is the default, the timers that pace its packets triple the CPU of an upload. */
  private void avoidPacing() {
    // Only reno is sure to be allowed, and inside a data centre cubic behaves as it does.
    for (String unpaced : List.of("cubic", "reno")) {
      try {
        long length = arena.allocateFrom(JAVA_INT, SCRATCH_BYTES).address();
        GETSOCKOPT.call(socket, IPPROTO_TCP, TCP_CONGESTION, scratch.address(), length);
        if (scratch.getString(0).startsWith("bbr")) {
          setOption(IPPROTO_TCP, TCP_CONGESTION, arena.allocateFrom(unpaced));
        }
        return;
      } catch (IOException _) {
        // This host refuses it.
      }
    }
  }

  private void setOption(int level, int option, MemorySegment value) throws IOException {
    SETSOCKOPT.call(socket, level, option, value.address(), value.byteSize());
  }

  private int own(int descriptor) {
    descriptors.add(descriptor);
    return descriptor;
  }
}
