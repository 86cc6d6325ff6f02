package dev.reprise.formats;

import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The ids of outputs' schemas, which are kept so that not every part costs a call to a registry.
 */
final class RegisteredIds {
  /** An id never changes, but a registry may be replaced by one that lacks the schema. */
  static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Known(int id, long askedAt) {}

  private final Map<Encoding.Registered, Known> ids = new ConcurrentHashMap<>();

  /** Registers the schema if need be. Any thread may call it. */
  int of(Encoding.Registered encoding, long nowNanos) throws IOException {
    Known known = ids.get(encoding);
    if (known == null || nowNanos - known.askedAt >= KEPT_NANOS) {
      ids.values().removeIf(it -> nowNanos - it.askedAt >= KEPT_NANOS);
      known = new Known(register(encoding), nowNanos);
      ids.put(encoding, known);
    }
    return known.id;
  }

  private static int register(Encoding.Registered encoding) throws IOException {
    var registry = new SchemaRegistry(encoding.url());
    return switch (encoding) {
      case Encoding.RegistryAvro it ->
          registry.register(
              it.subject(),
              PublishedSchema.of(it.schema(), it.published()),
              Objects.requireNonNullElse(it.published(), it.schema()));
      case Encoding.RegistryProtobuf it -> registry.register(it.subject(), it.files());
    };
  }
}
