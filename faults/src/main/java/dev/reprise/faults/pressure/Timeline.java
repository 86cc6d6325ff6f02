package dev.reprise.faults.pressure;

import static java.util.stream.Collectors.joining;

import dev.reprise.faults.check.Commit;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.ledger.Feed;
import dev.reprise.store.manifest.Epoch;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** What became of a ledger's epochs. */
record Timeline(List<Row> rows) {
  /**
   * One epoch.
   *
   * @param oldestMillis how long before the commit its oldest record was due
   */
  record Row(Epoch epoch, long oldestMillis) {}

  /** {@code #} for a whole capture, {@code k} for only some operators, {@code .} for none. */
  static String mark(Epoch epoch) {
    return epoch.operators().isEmpty() ? "." : ManifestWatch.isGap(epoch) ? "k" : "#";
  }

  static Timeline of(ManifestWatch manifest, Feed feed, int rate) {
    return new Timeline(
        manifest.settled().values().stream()
            .map(epoch -> {
              Commit before = manifest.commits().get(epoch.number() - 1);
              long first = before == null ? 0 : before.linesRead();
              long oldest = (feed.dueAt(epoch.commitMillis()) - first) * 1000 / rate;
              return new Row(epoch, oldest);
            })
            .toList());
  }

  /** The epochs that committed in this span. */
  Timeline during(long fromMillis, long toMillis) {
    return where(
        row -> fromMillis < row.epoch.commitMillis() && row.epoch.commitMillis() <= toMillis);
  }

  Timeline where(Predicate<Row> wanted) {
    return new Timeline(rows.stream().filter(wanted).toList());
  }

  long oldestMillis() {
    return rows.stream().mapToLong(Row::oldestMillis).max().orElse(0);
  }

  /** The lengths of the runs of consecutive listed epochs. */
  List<Integer> runs() {
    return Arrays.stream(toString().split("\\.")).map(String::length).filter(n -> n > 0).toList();
  }

  /** How many epochs pass before all the rest have whole captures. */
  int epochsUntilWhole() {
    return toString().replaceAll("#*$", "").length();
  }

  @Override
  public String toString() {
    return rows.stream().map(row -> mark(row.epoch)).collect(joining());
  }
}
