package dev.reprise.runtime;

import java.util.function.LongPredicate;

/** One attempt's logs on a node. Those of an epoch that has ended outlive the tasks. */
public interface AttemptLogs {
  /** Gives up those of every other epoch, which will never be listed. It does not block. */
  void keepOnly(LongPredicate epochs);
}
