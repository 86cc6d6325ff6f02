package dev.reprise.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.RepairedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the corrected keys that share a row with another key of the repair. The repair ordered each
 * key's lines apart, so it does not know the last of such a row's.
 */
final class MergedKeys {
  private static final int CHARACTERS_AT_ONCE = 500_000;

  interface Hasher {
    /** The hashes of what {@code Sink.storedKeys} gives. */
    @Nullable List<@Nullable Long> keyHashes(String output, List<String> keys) throws IOException;
  }

  private final Path folder;
  private final Hasher hasher;
  private final Map<String, Set<String>> found = new HashMap<>();

  MergedKeys(Path folder, Hasher hasher) {
    this.folder = folder;
    this.hasher = hasher;
  }

  /** Each is spelt as in the corrections. */
  Set<String> of(String output) throws IOException {
    Set<String> keys = found.get(output);
    if (keys == null) {
      keys = find(output);
      found.put(output, keys);
    }
    return keys;
  }

  private Set<String> find(String output) throws IOException {
    Set<String> keys = new HashSet<>();
    if (!Files.exists(folder.resolve(RepairedState.KEYS))) {
      return keys;
    }
    var all = LongStream.builder();
    hashAll(RepairedState.KEYS, output, (_, hash) -> all.add(hash));
    long[] sorted = all.build().sorted().toArray();
    Set<Long> shared = new HashSet<>();
    for (int i = 1; i < sorted.length; i++) {
      if (sorted[i] == sorted[i - 1]) {
        shared.add(sorted[i]);
      }
    }
    if (!shared.isEmpty()) {
      hashAll(
          RepairedState.CORRECTIONS,
          output,
          (key, hash) -> {
            if (shared.contains(hash)) {
              keys.add(key);
            }
          });
    }
    return keys;
  }

  private void hashAll(String file, String output, ObjLongConsumer<String> taker)
      throws IOException {
    List<String> batch = new ArrayList<>();
    try (var lines =
        Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(folder.resolve(file).toFile())) {
      for (int characters = 0; lines.hasNextValue(); ) {
        JsonNode line = lines.nextValue();
        if (line.path("output").asText().equals(output) && line.path("key").isTextual()) {
          batch.add(line.path("key").asText());
          characters += batch.getLast().length();
        }
        if (characters >= CHARACTERS_AT_ONCE || (!batch.isEmpty() && !lines.hasNextValue())) {
          var hashes = hasher.keyHashes(output, batch);
          if (hashes == null) {
            return;
          }
          for (int i = 0; i < batch.size(); i++) {
            Long hash = hashes.get(i);
            if (hash != null) {
              taker.accept(batch.get(i), hash);
            }
          }
          batch.clear();
          characters = 0;
        }
      }
    }
  }
}
