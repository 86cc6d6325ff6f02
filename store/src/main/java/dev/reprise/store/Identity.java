package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.UUID;

/** Tells stores apart. A URL can't: it differs between machines, and outlives the contents. */
public final class Identity {
  private static final String NAME = "cluster/identity";

  private Identity() {}

  /** A UUID, which the first to ask makes. */
  public static String of(Store store) throws IOException {
    try {
      return new String(store.read(NAME), UTF_8);
    } catch (NoSuchFileException _) {
      store.create(NAME, UUID.randomUUID().toString().getBytes(UTF_8));
      return new String(store.read(NAME), UTF_8);
    }
  }
}
