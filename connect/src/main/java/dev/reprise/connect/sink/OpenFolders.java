package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output folders that a node helps with, which its threads share while they are in use. */
final class OpenFolders {
  private static final long IDLE_MILLIS = 300_000;

  interface Use<T> {
    T with(OutputFolder folder, Store place) throws IOException;
  }

  private static final class Open {
    final OutputFolder folder;
    final Store place;
    int users;
    long usedAt;

    Open(OutputFolder folder, Store place) {
      this.folder = folder;
      this.place = place;
    }
  }

  private final Store store;
  private final NodeOutputs.Opener opener;
  private final LongSupplier millis;
  private final Map<Destination, Open> open = new HashMap<>();
  private final List<Open> retired = new ArrayList<>();

  OpenFolders(Store store, NodeOutputs.Opener opener, LongSupplier millis) {
    this.store = store;
    this.opener = opener;
    this.millis = millis;
  }

  <T> T use(Destination to, Use<T> use) throws IOException {
    Open taken = take(to, null);
    if (taken == null) {
      Store place = opener.open(OutputUrl.parse(to.url()).folder());
      try {
        var made =
            new Open(
                OutputFolder.join(store, to.pipeline(), to.ownVariantOf(to.output()), place),
                place);
        taken = requireNonNull(take(to, made));
      } finally {
        if (taken == null || !taken.place.equals(place)) {
          place.close();
        }
      }
    }
    try {
      return use.with(taken.folder, taken.place);
    } catch (IOException e) {
      retire(to, taken);
      throw e;
    } finally {
      giveBack(taken);
    }
  }

  /** The next use joins the folder afresh, since a leader may have claimed another at its URL. */
  private synchronized void retire(Destination to, Open failed) {
    if (open.remove(to, failed)) {
      retired.add(failed);
    }
  }

  /** The folder if it is open, only to ask where its files lie. It does not block. */
  synchronized @Nullable Store peek(Destination to) {
    Open found = take(to, null);
    return found == null ? null : giveBack(found);
  }

  private synchronized @Nullable Open take(Destination to, @Nullable Open ifAbsent) {
    Open found = open.computeIfAbsent(to, _ -> ifAbsent);
    if (found != null) {
      found.users++;
    }
    return found;
  }

  private synchronized Store giveBack(Open taken) {
    taken.users--;
    taken.usedAt = millis.getAsLong();
    return taken.place;
  }

  /** Forgets the folders that have long been idle, or all, and returns them to be closed. */
  synchronized List<Store> takeIdle(boolean all) {
    long now = millis.getAsLong();
    List<Open> idle =
        Stream.concat(
                open.values().stream().filter(each -> all || now - each.usedAt > IDLE_MILLIS),
                retired.stream())
            .filter(each -> all || each.users == 0)
            .toList();
    retired.removeAll(idle);
    open.values().removeAll(idle);
    return idle.stream().map(each -> each.place).toList();
  }
}
