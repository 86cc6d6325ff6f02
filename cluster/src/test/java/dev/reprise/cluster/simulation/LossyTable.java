package dev.reprise.cluster.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A table whose rows are their own keys, and that can lose its last commits. A message with no
 * value deletes the row that its key is.
 */
final class LossyTable {
  static final String URL = "side://lossy";

  /** {@code rows} says of each whether it is there afterwards. */
  private record Commit(
      String publisher, BatchSink.PublishedEpoch epoch, Map<String, Boolean> rows) {}

  private final List<Commit> commits = new ArrayList<>();

  /** By pipeline, the name under which it last wrote, even if that commit has been lost. */
  final Map<String, String> publishers = new HashMap<>();

  /** Runs between the checks of a publisher that has nothing here and its commit. */
  Runnable beforeFirstCommit = () -> {};

  Set<String> rows() {
    Set<String> rows = new TreeSet<>();
    for (Commit commit : commits) {
      commit.rows.forEach((row, there) -> {
        var _ = there ? rows.add(row) : rows.remove(row);
      });
    }
    return rows;
  }

  /** Each publisher's last epoch. */
  Map<String, BatchSink.PublishedEpoch> positions() {
    Map<String, BatchSink.PublishedEpoch> last = new TreeMap<>();
    commits.forEach(it -> last.put(it.publisher, it.epoch));
    return last;
  }

  /** Returns whether it had any to lose. */
  boolean lose(int count) {
    boolean any = !commits.isEmpty();
    commits.subList(Math.max(0, commits.size() - count), commits.size()).clear();
    return any;
  }

  Sink sink(Host host, String pipeline) {
    var remote = new RemoteStore(host, host.world.side);
    return new BatchSink() {
      @Override
      public PublishedEpoch lastPublished(String publisher) throws IOException {
        return remote.call(".reprise/table", () -> positions().get(publisher));
      }

      @Override
      public void publishAll(PublishedEpoch after, List<Output> outputs) throws IOException {
        Map<String, Boolean> rows = new LinkedHashMap<>();
        List<Part> parts = outputs.stream().flatMap(it -> it.parts().stream()).toList();
        for (Part part : parts) {
          Violation.check(
              !part.rewinds() || outputs.size() == 1, "a rewind comes alone", part.name());
          part.readInto((_, it) ->
              rows.put(
                  new String(it.value() == null ? it.key() : it.value(), US_ASCII),
                  it.value() != null));
        }
        Output last = outputs.getLast();
        var commit =
            new Commit(last.publisher(), new PublishedEpoch(last.epoch(), last.committed()), rows);
        List<String> files = parts.stream().filter(it -> !it.rewinds()).map(Part::name).toList();
        remote.call(
            ".reprise/table",
            () -> {
              if (after == null) {
                beforeFirstCommit.run();
              }
              if (!Objects.equals(positions().get(commit.publisher), after)) {
                throw new IOException("another writer has committed");
              }
              Violation.check(
                  !host.world.copyWaits, "a copy publishes nothing until it is restored", commit);
              host.time.note("the table commits", commit);
              files.forEach(host.world.ledger(pipeline)::reachedTable);
              publishers.put(pipeline, commit.publisher);
              return commits.add(commit);
            });
      }
    };
  }
}
