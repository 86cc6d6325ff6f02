package dev.reprise.store.manifest;

import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which correction each line is that a repair published on one route. It holds ids, and no
 * record.
 */
public record CorrectedIds(
    Store store, String pipeline, String repair, long epoch, String operator, int route) {
  private String folder() {
    return "%s%s/%s/%s.%s/".formatted(Layout.repairs(pipeline), epoch, repair, operator, route);
  }

  /** Stores the ids of the lines from that one on, and returns the object's name. */
  public String write(long firstLine, List<String> ids) throws IOException {
    String name = folder() + Layout.number(firstLine);
    store.put(name, ByteBuffer.wrap(Json.bytes(ids)));
    return name;
  }

  public @Nullable String of(long line) throws IOException {
    for (Store.Listed part : store.list(folder(), "").reversed()) {
      long index = line - Long.parseLong(part.name().substring(folder().length()));
      if (index >= 0) {
        String[] ids = Json.parse(store.read(part.name()), String[].class);
        return index < ids.length ? ids[(int) index] : null;
      }
    }
    return null;
  }
}
