package dev.reprise.connect.folder;

import dev.reprise.connect.folder.OutputFolder.Outcome;
import dev.reprise.store.Content;
import dev.reprise.store.Damaged;
import dev.reprise.store.RenamingStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** Files called {@code MARK-ID}, which are renamed into view. A ticket is that hidden name. */
record HiddenCopies(RenamingStore folder) implements OutputFolder.Hiding {
  /** A name in the folder itself, or in those of its partitions. */
  private static final Pattern FILE = Pattern.compile("([^/.][^/]*=[^/]*/)*\\w[^/]*");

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
  public Map<String, Outcome> show(
      String mark, Map<String, String> tickets, MarksUnderWay.OfMark memory, Executor threads)
      throws IOException {
    Map<String, String> moves = new LinkedHashMap<>();
    for (var ticket : new TreeMap<>(tickets).entrySet()) {
      if (!OutputFolder.isNoteOf(mark, ticket.getValue())
          || !FILE.matcher(ticket.getKey()).matches()) {
        throw new Damaged(mark + " in " + folder.url() + " names a file that is not its own");
      }
      moves.put(ticket.getValue(), ticket.getKey());
    }
    // A rename is one step, so one that fails leaves no doubt.
    Set<String> unused = memory.unused();
    Set<String> own = Set.copyOf(unused);
    unused.clear();
    Set<String> absent = folder.rename(moves);
    Map<String, Outcome> outcomes = new TreeMap<>();
    for (var move : moves.entrySet()) {
      String hidden = move.getKey();
      if (!absent.contains(hidden)) {
        memory.used().add(hidden);
        outcomes.put(move.getValue(), Outcome.SHOWN);
      } else if (own.contains(hidden) && !folder.has(move.getValue())) {
        unused.add(hidden);
        outcomes.put(move.getValue(), Outcome.LOST);
      } else {
        outcomes.put(move.getValue(), Outcome.GONE);
      }
    }
    return outcomes;
  }
}
