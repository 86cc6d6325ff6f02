package dev.reprise.replay;

import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Lists a pipeline's committed epochs, and what was recorded of each. */
public final class Captures {
  /**
   * One epoch. Those that expired long enough ago to have been deleted have no row.
   *
   * @param status listed, gap, pending or expired
   * @param operators those that can be fetched
   * @param gaps why each of the others can't
   */
  public record Row(
      long epoch,
      String status,
      List<String> operators,
      Map<String, String> gaps,
      long attempt,
      String start,
      String end,
      long events,
      long logBytes) {

    @Override
    public String toString() {
      Map<String, List<String>> byReason = new TreeMap<>();
      new TreeMap<>(gaps)
          .forEach((name, why) -> byReason.computeIfAbsent(why, _ -> new ArrayList<>()).add(name));
      List<String> notes = new ArrayList<>();
      if (!operators.isEmpty()) {
        notes.add(String.join(",", operators));
      }
      byReason.forEach((why, names) -> notes.add("no " + String.join(",", names) + ": " + why));
      return String.format(
              Locale.ROOT,
              "epoch %-5d %-7s ended %-24s %,13d %-6s %,9.1f MB  %s",
              epoch,
              status,
              end,
              events,
              events == 1 ? "event" : "events",
              logBytes / 1e6,
              String.join("; ", notes))
          .stripTrailing();
    }
  }

  private Captures() {}

  /** The epochs in order. */
  public static List<Row> list(Store store, String pipeline) throws CannotVerify {
    try {
      return Archive.open(store, pipeline).history().epochs().stream().map(Captures::row).toList();
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  private static Row row(Epoch epoch) {
    return new Row(
        epoch.number(),
        epoch.status().name().toLowerCase(Locale.ROOT),
        epoch.operators(),
        epoch.gaps(),
        epoch.attempt(),
        Instant.ofEpochMilli(epoch.startMillis()).toString(),
        Instant.ofEpochMilli(epoch.commitMillis()).toString(),
        epoch.sizes().events(),
        epoch.sizes().logBytes());
  }
}
