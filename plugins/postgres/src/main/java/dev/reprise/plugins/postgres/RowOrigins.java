package dev.reprise.plugins.postgres;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Numbers the epochs and the tasks that consecutive rows came from. It goes by their ids, which
 * they keep even as a rewind writes them again.
 */
final class RowOrigins {
  private static final Pattern ID = Pattern.compile("(.+)(\\.a\\d+\\.e\\d+)\\.r\\d+\\.\\d+");

  private String lastTask = "";
  private String lastEpoch = "";
  private int task;
  private int epoch;

  /** A row with another kind of id counts as an epoch of its own. */
  void next(String id) {
    Matcher parts = ID.matcher(id);
    boolean known = parts.matches();
    boolean sameEpoch = known && parts.group(2).equals(lastEpoch);
    epoch += sameEpoch ? 0 : 1;
    task += sameEpoch && parts.group(1).equals(lastTask) ? 0 : 1;
    lastTask = known ? parts.group(1) : "";
    lastEpoch = known ? parts.group(2) : "";
  }

  int epoch() {
    return epoch;
  }

  /** A task has another number in each epoch. */
  int task() {
    return task;
  }
}
