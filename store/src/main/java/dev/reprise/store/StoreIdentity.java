package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.UUID;

/** Tells stores apart. A URL can't: it differs between machines, and outlives the contents. */
public final class StoreIdentity {
  private static final String NAME = "cluster/identity";

  private static final int SHORT_CHARS = 13;

  private StoreIdentity() {}

  /** A new short id, for a pipeline. */
  public static String fresh() {
    return UUID.randomUUID().toString().substring(0, SHORT_CHARS);
  }

  /** What stands in for the id of a pipeline that has none. */
  public static String shortOf(Store store) throws IOException {
    return of(store).substring(0, SHORT_CHARS);
  }

  /** A UUID, which the first to ask makes. */
  public static String of(Store store) throws IOException {
    return readOrDraw(store, NAME);
  }

  static String readOrDraw(Store store, String name) throws IOException {
    try {
      return new String(store.read(name), UTF_8);
    } catch (NoSuchFileException _) {
      store.create(name, UUID.randomUUID().toString().getBytes(UTF_8));
      return new String(store.read(name), UTF_8);
    }
  }
}
