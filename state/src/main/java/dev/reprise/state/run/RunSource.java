package dev.reprise.state.run;

import dev.reprise.data.bytes.Malformed;
import dev.reprise.host.Interrupts;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Ranged reads of one run's object. Thread-safe. */
public interface RunSource {
  /**
   * Reads a range and gives it to {@code parser}, which throws {@link Malformed} if it is damaged.
   * A source that has another copy then tries that.
   *
   * @throws Damaged if no copy is sound
   */
  <T> T read(long offset, byte[] into, int length, Function<byte[], T> parser) throws IOException;

  /** The same, into a new array of just that length. */
  default <T> T read(long offset, int length, Function<byte[], T> parser) throws IOException {
    return read(offset, new byte[length], length, parser);
  }

  /** Whether a read would wait for a distant store. */
  default boolean isDistant() {
    return false;
  }

  /** What the disk has of it, if that is an outline and not the run. */
  default @Nullable Outline outline() {
    return null;
  }

  /** Starts to read a range on another thread. It is not checked, nor tried again. */
  default Future<byte[]> readAhead(long offset, int length) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException());
  }

  /** Parses what was read ahead, or reads it again if that failed or is damaged. */
  default <T> T read(Future<byte[]> ahead, long offset, int length, Function<byte[], T> parser)
      throws IOException {
    try {
      return parser.apply(Interrupts.outlast(ahead::get));
    } catch (ExecutionException | Malformed _) {
      return read(offset, length, parser);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading state");
    }
  }

  /** Reads straight from a store. */
  static RunSource of(Store store, StoredObject object) {
    return new RunSource() {
      @Override
      public <T> T read(long offset, byte[] into, int length, Function<byte[], T> parser)
          throws IOException {
        try {
          if (store.read(object, offset, ByteBuffer.wrap(into, 0, length)) < length) {
            throw new Malformed("it ends before byte " + (offset + length));
          }
          return parser.apply(into);
        } catch (Malformed e) {
          throw new Damaged("the state in " + object.name() + " is damaged: " + e.getMessage());
        }
      }
    };
  }
}
