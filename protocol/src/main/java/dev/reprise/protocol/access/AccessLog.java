package dev.reprise.protocol.access;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Who fetched or changed what, and who was refused. Each line is an object, {@code
 * private/log/DAY/TIME-ID}.
 */
public final class AccessLog {
  /**
   * A request passes several nodes, and is repeated while it waits. For so long it counts as one.
   */
  public static final long REPEAT_MILLIS = 60_000;

  /**
   * The lines of so many days are kept. Only days that have any count, so no clock can end more.
   */
  private static final int DAYS_KEPT = 400;

  private static final String FOLDER = Store.PRIVATE + "log/";
  private static final int LONGEST_TEXT = 300;

  /**
   * One thing that was asked for. One that was allowed may still have failed.
   *
   * @param client the id of the process that asked
   * @param pipeline empty if it concerns the whole cluster
   */
  public record Line(
      long timeMillis,
      String caller,
      String host,
      String client,
      String pipeline,
      String action,
      boolean allowed) {
    public static Line of(String caller, String host, String client, Need need, boolean allowed) {
      return new Line(
          System.currentTimeMillis(),
          caller,
          host,
          clipped(client),
          requireNonNullElse(need.pipeline(), ""),
          clipped(need.action()),
          allowed);
    }

    /** Equal for a request and its repeats. */
    public Line withoutTime() {
      return new Line(0, caller, host, client, pipeline, action, allowed);
    }

    private static String clipped(String text) {
      return text.substring(0, Math.min(text.length(), LONGEST_TEXT));
    }

    @Override
    public String toString() {
      return "%s  %s%s  %s%s%s"
          .formatted(
              Instant.ofEpochMilli(timeMillis),
              caller,
              host.isEmpty() ? "" : " from " + host,
              pipeline.isEmpty() ? "" : pipeline + ": ",
              action,
              allowed ? "" : "  REFUSED");
    }
  }

  private AccessLog() {}

  public static void append(Store store, Line line) throws IOException {
    store.put(
        nameAt(line.timeMillis) + UUID.randomUUID(), ByteBuffer.wrap(VersionedJson.seal(line)));
  }

  /** Deletes the oldest days' lines. */
  public static void trim(Store store) throws IOException {
    List<String> days = store.folders(FOLDER);
    for (String day : days.subList(0, Math.max(0, days.size() - DAYS_KEPT))) {
      for (Store.Listed line : store.list(FOLDER + day + "/", "")) {
        store.delete(line.name());
      }
    }
  }

  /** For what an administrator does in the store itself, with no node. */
  public static void noteAdministration(Store store, String action) throws IOException {
    append(
        store,
        Line.of(
            Caller.ADMINISTRATOR.name(),
            "",
            UUID.randomUUID().toString(),
            Need.ofAdministrator(action),
            true));
  }

  /** Oldest first, and without repeats. */
  public static List<Line> since(Store store, long millis) throws IOException {
    List<Line> all =
        Parallel.map(
            Thread::startVirtualThread,
            store.list(FOLDER, nameAt(millis)),
            it -> VersionedJson.open(it.name(), store.read(it.name()), Line.class));
    Map<Line, Long> shownAt = new HashMap<>();
    List<Line> lines = new ArrayList<>();
    for (Line line : all) {
      if (line.timeMillis - shownAt.getOrDefault(line.withoutTime(), 0L) >= REPEAT_MILLIS) {
        shownAt.put(line.withoutTime(), line.timeMillis);
        lines.add(line);
      }
    }
    return lines;
  }

  private static String nameAt(long millis) {
    return FOLDER
        + LocalDate.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC)
        + "/"
        + millis
        + "-";
  }
}
