package dev.reprise.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.SocketTimeoutException;
import java.util.Arrays;

/**
 * A system call of Linux. On x86-64 and AArch64 the first six integers and pointers of any call
 * travel in registers, so one signature serves them all.
 */
public record Libc(String name, MemorySegment function) {
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int EINPROGRESS = 115;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final MethodHandle CALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(
              JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle STRERROR =
      LINKER.downcallHandle(
          LINKER.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));

  public Libc(String name) {
    this(name, LINKER.defaultLookup().findOrThrow(name));
  }

  /** Makes the call, again if a signal cuts it short. Its result must fit an int. */
  public int call(long... arguments) throws IOException {
    long[] a = Arrays.copyOf(arguments, 6);
    try (var arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      while (true) {
        int result = (int) CALL.invokeExact(function, state, a[0], a[1], a[2], a[3], a[4], a[5]);
        if (result >= 0) {
          return result;
        }
        int errno = state.get(JAVA_INT, 0);
        if (errno == EAGAIN || errno == EINPROGRESS) {
          throw new SocketTimeoutException(name + " timed out");
        }
        if (errno != EINTR) {
          var text = (MemorySegment) STRERROR.invokeExact(errno);
          throw new IOException(name + ": " + text.reinterpret(Integer.MAX_VALUE).getString(0));
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a native call threw", e);
    }
  }
}
