package dev.reprise.connect.sink;

import static java.util.stream.Collectors.toMap;

import dev.reprise.api.connect.Sink;
import dev.reprise.connect.sink.PublishingErrand.Send;
import dev.reprise.store.Store;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a sink did in one try at an epoch. A sink skips what it has, and need not check that it is
 * this store's. But one that skips an epoch which nobody has been given must have another's.
 */
public final class Receipt {
  /** Throws if the sink has skipped what it can't have had from this store. */
  public interface Judge {
    void judge(Receipt receipt) throws IOException;
  }

  private final long epoch;
  private final Judge judge;
  private final Set<String> touched = ConcurrentHashMap.newKeySet();
  private final Set<String> unread = ConcurrentHashMap.newKeySet();
  private volatile boolean handedOut;
  private volatile boolean leftUnread;
  private volatile boolean repeatLeftUnread;
  private volatile boolean identified;
  private volatile boolean vouched;
  private volatile boolean keepsTimes;
  private volatile boolean claimed;
  private volatile boolean refused;

  public Receipt(long epoch) {
    this(epoch, _ -> {});
  }

  public Receipt(long epoch, Judge judge) {
    this.epoch = epoch;
    this.judge = judge;
  }

  /** Throws if what the sink has done so far must stop the output. */
  public void judge() throws IOException {
    judge.judge(this);
  }

  /** Whether it passed over one of these parts that no call has read, by the store's notes. */
  public boolean skippedWhatNoCallRead(Store store, CommittedParts given) throws IOException {
    for (OutgoingPart part : given.parts()) {
      if (unread.contains(part.name()) && !new GivenNote(store, given.to(), part).exists()) {
        return true;
      }
    }
    return false;
  }

  /** Whether the sink can have any of the epoch by now. */
  public boolean handedOut() {
    return handedOut;
  }

  /** Whether it passed over parts, without showing that it has this very epoch or a later one. */
  public boolean skipped() {
    return (leftUnread || repeatLeftUnread) && !vouched;
  }

  /** Whether it did so only in shares that came again, after a call that gave no answer. */
  public boolean skippedOnlyRepeats() {
    return skipped() && !leftUnread;
  }

  /** Whether it said that it has this epoch or a later one, but not when that committed. */
  public boolean claimed() {
    return claimed;
  }

  /** Whether it has checked an epoch with its time, and so notices another history by itself. */
  public boolean keepsTimes() {
    return keepsTimes;
  }

  /** Whether a check found an epoch that is not the pipeline's. */
  public boolean refused() {
    return refused;
  }

  void handOut() {
    handedOut = true;
  }

  void leaveUnread() {
    leftUnread = true;
  }

  /** What a node tells the leader of the shares that it gave the sink. */
  Map<String, String> answer() {
    if (!skipped()) {
      return Map.of();
    }
    String how = keepsTimes ? Send.SKIPPED_AFTER_CHECK : Send.SKIPPED;
    return unread.stream().collect(toMap(name -> name, _ -> how));
  }

  void take(Map<String, String> answer) {
    leftUnread = leftUnread || !answer.isEmpty();
    noteUnread(answer);
  }

  void takeFromRepeat(Map<String, String> answer) {
    repeatLeftUnread = repeatLeftUnread || !answer.isEmpty();
    noteUnread(answer);
  }

  private void noteUnread(Map<String, String> answer) {
    unread.addAll(answer.keySet());
    keepsTimes = keepsTimes || answer.containsValue(Send.SKIPPED_AFTER_CHECK);
  }

  void identify() {
    identified = true;
  }

  /** A sink that never asked what it was given can't have taken it for something that it has. */
  void passOver(CommittedParts given) {
    if (identified) {
      leftUnread = true;
      unread.addAll(untouched(given));
    }
  }

  /** Interleaved parts are one to a sink, under the name of the first. */
  private List<String> untouched(CommittedParts given) {
    return OutgoingPart.inGroups(given.parts()).stream()
        .filter(group -> group.stream().anyMatch(part -> part.records() > 0))
        .map(group -> group.getFirst().name())
        .filter(name -> !touched.contains(name))
        .toList();
  }

  /** The same checks, as a sink gets them. */
  Sink.Commits watching(Sink.Commits commits) {
    return new Sink.Commits() {
      @Override
      public void check(long found, @Nullable Instant committed) throws IOException {
        identify();
        Receipt.this.check(commits, found, committed);
      }

      @Override
      public void identified() {
        identify();
      }
    };
  }

  void touch(OutgoingPart part, GivenNote given) throws IOException {
    if (!keepsTimes) {
      given.write();
    }
    touched.add(part.name());
    handOut();
  }

  /** The sink has returned from these parts. */
  void finish(CommittedParts given) {
    if (!untouched(given).isEmpty()) {
      passOver(given);
    }
  }

  public void check(Sink.Commits commits, long found, @Nullable Instant committed)
      throws IOException {
    try {
      commits.check(found, committed);
    } catch (ForeignEpoch e) {
      refused = true;
      throw e;
    }
    keepsTimes = keepsTimes || committed != null;
    if (found >= epoch && committed != null) {
      vouched = true;
    } else if (found >= epoch) {
      claimed = true;
    }
  }
}
