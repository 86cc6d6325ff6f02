package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Tells a store from its copies, which have the same {@link StoreIdentity}. It rests on an object
 * that is written once, and on what no copy of that object keeps: see {@link Store#birth}. Renaming
 * a directory changes nothing, and neither does rolling a volume back in place.
 */
public final class StoreHome {
  public static final String OBJECT = "cluster/.home/id";

  private static final String ABANDONED = "restored-";

  private StoreHome() {}

  /** Text that no copy of the store gives. The first caller makes the object. */
  public static String of(Store store) throws IOException {
    return StoreIdentity.readOrDraw(store, OBJECT) + "/" + store.birth(OBJECT);
  }

  /** Makes the store count as a copy of itself. No node may be running. */
  public static void abandon(Store store) throws IOException {
    store.put(OBJECT, ByteBuffer.wrap((ABANDONED + UUID.randomUUID()).getBytes(UTF_8)));
  }

  /** Whether even a pipeline that has never had a home is a copy there. */
  public static boolean isAbandoned(String home) {
    return home.startsWith(ABANDONED);
  }
}
