package dev.reprise.engine.state.run;

import dev.reprise.engine.bytes.Malformed;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Ranged reads of one run's object. Thread-safe. */
public interface RunSource {
  /**
   * Reads a range and gives it to {@code parser}, which throws {@link Malformed} if it is damaged.
   * A source that has another copy then tries that.
   *
   * @throws Damaged if no copy is sound
   */
  <T> T read(long offset, int length, Function<byte[], T> parser) throws IOException;

  /** Reads straight from a store. */
  static RunSource of(Store store, StoredObject object) {
    return new RunSource() {
      @Override
      public <T> T read(long offset, int length, Function<byte[], T> parser) throws IOException {
        var bytes = new byte[length];
        try {
          if (store.read(object.name(), offset, ByteBuffer.wrap(bytes)) < length) {
            throw new Malformed("it ends before byte " + (offset + length));
          }
          return parser.apply(bytes);
        } catch (Malformed e) {
          throw new Damaged("the state in " + object.name() + " is damaged: " + e.getMessage());
        }
      }
    };
  }
}
