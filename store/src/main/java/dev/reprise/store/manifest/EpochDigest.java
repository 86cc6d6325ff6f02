package dev.reprise.store.manifest;

import dev.reprise.store.manifest.Epoch.Status;
import java.util.List;

/**
 * What the rows of one page of an {@link EpochTable} add up to, so that most questions need not
 * read them.
 *
 * @param kept the epochs whose snapshots have not been collected
 * @param keptMillis for how long those ran
 * @param oneAttempt whether all are of {@code attempt}
 * @param captureBytes what its captures keep, as far as the page itself shows
 * @param supersededFirst the runs that its epochs superseded before its first capture
 * @param unsupersededLast the runs of its last capture that later pages may supersede
 */
public record EpochDigest(
    long first,
    long last,
    int count,
    int pending,
    int listed,
    int gaps,
    int kept,
    long keptMillis,
    long attempt,
    boolean oneAttempt,
    long earliestStart,
    long earliestCommit,
    long latestCommit,
    long captureBytes,
    long supersededFirst,
    long unsupersededLast) {

  public EpochDigest {
    if (count < 1
        || count > last - first + 1
        || EpochTable.pageOf(first) != EpochTable.pageOf(last)) {
      throw new IllegalArgumentException(
          "a page can't have " + count + " epochs from " + first + " to " + last);
    }
  }

  static EpochDigest of(List<Epoch> rows) {
    int pending = 0;
    int listed = 0;
    int gaps = 0;
    int kept = 0;
    long keptMillis = 0;
    long earliestStart = Long.MAX_VALUE;
    long earliestCommit = Long.MAX_VALUE;
    long latestCommit = Long.MIN_VALUE;
    long bytes = 0;
    long supersededFirst = 0;
    long unsuperseded = 0;
    for (Epoch row : rows) {
      Epoch.Sizes sizes = row.sizes();
      if (row.status() == Status.LISTED) {
        listed++;
        bytes += sizes.logBytes() + sizes.outputBytes() + sizes.supersededBytes();
        unsuperseded = sizes.stateBytes();
      } else if (listed == 0) {
        supersededFirst += sizes.supersededBytes();
      } else {
        long superseded = Math.min(unsuperseded, sizes.supersededBytes());
        bytes += superseded;
        unsuperseded -= superseded;
      }
      pending += row.status() == Status.PENDING ? 1 : 0;
      gaps += row.status() == Status.GAP ? 1 : 0;
      if (row.commitChange() != 0) {
        kept++;
        keptMillis += row.commitMillis() - row.startMillis();
      }
      earliestStart = Math.min(earliestStart, row.startMillis());
      earliestCommit = Math.min(earliestCommit, row.commitMillis());
      latestCommit = Math.max(latestCommit, row.commitMillis());
    }
    Epoch first = rows.getFirst();
    Epoch last = rows.getLast();
    return new EpochDigest(
        first.number(),
        last.number(),
        rows.size(),
        pending,
        listed,
        gaps,
        kept,
        keptMillis,
        first.attempt(),
        first.attempt() == last.attempt(),
        earliestStart,
        earliestCommit,
        latestCommit,
        bytes,
        supersededFirst,
        unsuperseded);
  }

  public boolean anyExpired() {
    return pending + listed + gaps < count;
  }

  /** Whether the page is full, and one attempt's captures are all that it has. */
  public boolean allCaptured() {
    return listed == EpochTable.PAGE_EPOCHS && oneAttempt;
  }

  /** False only if none of its epochs overlaps that time. */
  public boolean mayOverlap(long fromMillis, long toMillis) {
    return earliestStart <= toMillis && fromMillis <= latestCommit;
  }
}
