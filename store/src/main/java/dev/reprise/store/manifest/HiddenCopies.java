package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.store.Content;
import dev.reprise.store.Parallel;
import dev.reprise.store.Renaming;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;

/** Batches of files called {@code MARK-BATCH-PART}, which are renamed into view. */
record HiddenCopies(Renaming folder) implements OutputFolder.Batches {
  @Override
  public byte[] hide(String mark, Map<String, Content> files, Executor threads) throws IOException {
    String batch = UUID.randomUUID().toString();
    Parallel.forEach(
        threads,
        List.copyOf(waiting(mark, batch, files).entrySet()),
        names -> requireNonNull(files.get(names.getValue())).writeTo(folder, names.getKey()));
    return batch.getBytes(UTF_8);
  }

  @Override
  public void show(String mark, byte[] marked, Map<String, Content> files, Executor threads)
      throws IOException {
    folder.rename(waiting(mark, new String(marked, UTF_8), files));
  }

  /** Each file's hidden name in a batch, with its name in view, in the order of the latter. */
  private static Map<String, String> waiting(
      String mark, String batch, Map<String, Content> files) {
    Map<String, String> waiting = new TreeMap<>();
    for (String name : files.keySet().stream().sorted().toList()) {
      waiting.put(mark + "-" + batch + "-" + Layout.number(waiting.size()), name);
    }
    return waiting;
  }
}
