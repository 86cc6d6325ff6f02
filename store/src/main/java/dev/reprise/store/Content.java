package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;

/** What an object is to hold, made only when it is written, and the same each time. */
@FunctionalInterface
public interface Content {
  /** Takes one object's content, in one of two ways. */
  interface Target {
    /** The buffers' positions stay. */
    void put(int crc32c, ByteBuffer... bytes) throws IOException;

    default void put(ByteBuffer bytes) throws IOException {
      put(Checked.crc32c(bytes), bytes);
    }

    /** As {@link Store#copy}. */
    void copy(Store source, StoredObject original) throws IOException;
  }

  void writeTo(Target target) throws IOException;

  default void writeTo(Store store, String name) throws IOException {
    writeTo(
        new Target() {
          @Override
          public void put(int crc32c, ByteBuffer... bytes) throws IOException {
            store.put(new StoredObject(name, Checked.length(bytes), crc32c), bytes);
          }

          @Override
          public void copy(Store source, StoredObject original) throws IOException {
            store.copy(source, original, name);
          }
        });
  }
}
