package dev.reprise.store.manifest;

import dev.reprise.store.Content;
import dev.reprise.store.RenamingStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;

/** Files called {@code MARK-ID}, which are renamed into view. A ticket is that hidden name. */
record HiddenCopies(RenamingStore folder) implements OutputFolder.Hiding {
  @Override
  public String hide(String mark, String file, Content content) throws IOException {
    String hidden = mark + "-" + UUID.randomUUID();
    content.writeTo(folder, hidden);
    return hidden;
  }

  @Override
  public boolean holds(String file, String ticket) throws IOException {
    try {
      folder.version(ticket);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public boolean isAPath() {
    return true;
  }

  @Override
  public void discard(String file, String ticket) throws IOException {
    folder.delete(ticket);
  }

  @Override
  public void show(String mark, EpochMark marked, Executor threads) throws IOException {
    Map<String, String> moves = new LinkedHashMap<>();
    new TreeMap<>(marked.tickets()).forEach((file, hidden) -> moves.put(hidden, file));
    folder.rename(moves);
  }
}
