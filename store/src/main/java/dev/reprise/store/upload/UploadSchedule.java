package dev.reprise.store.upload;

import static dev.reprise.store.upload.Uploads.Priority.CAPTURE;
import static dev.reprise.store.upload.Uploads.Priority.CHECKPOINT;
import static dev.reprise.store.upload.Uploads.Priority.COMPACTION;
import static dev.reprise.store.upload.Uploads.Priority.OUTPUT;

import dev.reprise.store.upload.Uploads.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides when each of a node's writes starts.
 *
 * <ol>
 *   <li>State and output start at once, and merges and logs wait for any that is large or late.
 *   <li>Logs under way keep within one {@link LogBudget}, and their bytes in the link within one
 *       {@link LogWindow}. The store's answer to a small read that was sent after them, their
 *       <em>receipt</em>, shows that they have crossed. A log that does not fit goes in parts.
 *   <li>A commit or a write is <em>late</em> once it has taken half an epoch longer than a usual
 *       commit, and twice as long.
 *   <li>A late commit halves the budget, and a late log takes its own size out of it.
 *   <li>Logs that are seen to queue in the link wait for the commit that is under way.
 *   <li>If logs are slow while a commit is late, or stay slow, they pause until one commit has had
 *       the link to itself, or two if that is slow, and the quicker is the usual one from then on.
 * </ol>
 *
 * <p>The rules ignore a write that <em>hangs</em>: no commit waits for it, it is late, and later
 * writes have overtaken it. What holds it up is its own connection, and not the link. They also
 * ignore a commit that is <em>stuck</em>: it has waited twice as long as makes it late since any of
 * the node's writes was slow, so what holds it up is not the link either.
 *
 * <p>It has no threads and does no I/O. Times are in seconds. Not thread-safe.
 */
final class UploadSchedule {
  /** How many writes of state, of output and of merges may be under way. */
  static final int SLOTS = 16;

  /** One connection to S3 carries under 100 MB/s. */
  static final int LOG_SLOTS = 32;

  /** Shorter stalls come from syncs, and giving way would not end them. */
  static final double LEAST_PATIENCE = 1;

  /** No method may block, or call the schedule. */
  interface Write {
    Priority priority();

    long bytes();

    /** Lets it begin, or go on, and send so many bytes. */
    void start(long part);

    /** Asks for a call of {@link #crossed}, once what it has sent has reached the store. */
    void askForReceipt();

    /** Asks it to stop using the link, and to end without landing. */
    void abort();
  }

  /** The epochs of one pipeline's attempt. */
  final class Epochs {
    private final double length;
    private double barrierAt = clock.getAsDouble();
    private double committedAt = barrierAt;
    private long activeEpoch;
    private long endedEpoch;
    private boolean committing;
    private boolean foundLate;

    /** Whether logs have been seen to queue in the link since its commit began. */
    private boolean behindLogs;

    /** Its quickest commit since the last one that ended a pause, or 0 if it has had none. */
    private double usualCommit;

    /** What the last commit took, if logs had paused for it and go on pausing, or else 0. */
    private double quietCommit;

    /** Its state and output since the last barrier, and their rate in the epoch before that. */
    private long bytesInEpoch;

    private double bytesASecond;

    /** When the node's large writes of state were last seen to outlast its patience. */
    private double crowdedAt = Double.NEGATIVE_INFINITY;

    /** Its last barrier, or when any write was last seen to outlast its patience. */
    private double linkSuspectedAt;

    private Epochs(double length) {
      this.length = length;
    }

    void wrote(long bytes) {
      bytesInEpoch += bytes;
    }

    /** Says that the node has something for an epoch to commit. */
    void active(long epoch) {
      activeEpoch = Math.max(activeEpoch, epoch);
    }

    /** Says that an epoch is ending, and so that the one before it has committed. */
    void barrier(long epoch) {
      endedEpoch = epoch;
      committed();
      double now = clock.getAsDouble();
      bytesASecond = bytesInEpoch / Math.max(length, now - barrierAt);
      bytesInEpoch = 0;
      barrierAt = linkSuspectedAt = now;
      committing = true;
      protectEpochs();
    }

    /** Says that the last barrier's epoch has committed. */
    void committed() {
      if (committing) {
        committing = false;
        busyAt = committedAt = clock.getAsDouble();
        boolean quiet = paused && logs.running.isEmpty() && logEndedAt <= barrierAt;
        double took = busyAt - barrierAt;
        // Other nodes may pause an epoch later, so a slow commit needs a second opinion.
        boolean endsPause = quiet && (quietCommit > 0 || took <= 2 * usualCommit);
        double quickest = quietCommit > 0 ? Math.min(quietCommit, took) : took;
        quietCommit = quiet && !endsPause ? took : 0;
        usualCommit = usualCommit == 0 ? took : Math.min(usualCommit, took);
        if (endsPause) {
          // A late commit makes a long epoch, whose state would excuse the next one's lateness.
          boolean large = bytesInEpoch >= Pack.MOST_PIECE_BYTES;
          usualCommit =
              large
                  ? Math.clamp(patience(), usualCommit, Math.max(usualCommit, quickest))
                  : quickest;
          // Logs are judged by the quickest pipeline, which may be idle and so never learn.
          pipelines.forEach(other -> other.expectAtLeast(usualCommit));
        }
        // If it has lengthened the next epoch, that one's records must not wait again.
        paused = !endsPause && (paused || (behindLogs && took > length));
        foundLate = behindLogs = false;
        protectEpochs();
      }
    }

    private void expectAtLeast(double commit) {
      if (usualCommit > 0) {
        usualCommit =
            Math.max(usualCommit, quietCommit > 0 ? Math.min(quietCommit, commit) : commit);
      }
      quietCommit = 0;
    }

    void close() {
      pipelines.remove(this);
      paused &= !pipelines.isEmpty();
      protectEpochs();
    }

    /** Whether it has gone an epoch with no records here. Such an epoch may have no barrier. */
    private boolean isIdle() {
      boolean quiet = !mayWaitForTheLink() && clock.getAsDouble() - committedAt > 2 * length;
      return activeEpoch < endedEpoch || (activeEpoch == endedEpoch && quiet);
    }

    /** An epoch lasts until the one before it has committed. */
    private double lasts() {
      return Math.max(length, usualCommit);
    }

    /** Other nodes' state shares the link too, and is probably as slow as this one's has been. */
    private boolean needsTheLink() {
      return mayWaitForTheLink() && (behindLogs || barrierAt - crowdedAt < length);
    }

    /** Each of a commit's requests, of which it has two at least, would meet the same queue. */
    private void sawCross(Flight log, double took) {
      double queued = log.asked && isOverdue() ? took : took - usualCommit / 2;
      if (usualCommit > 0 && !LogWindow.isPrompt(log.part, queued, length)) {
        behindLogs |= committing;
        paused |= queued > grace();
      }
    }

    /** Whether it has a commit under way that is not stuck. */
    private boolean mayWaitForTheLink() {
      double expected = usualCommit + patience() + lastLogSeconds;
      return committing && clock.getAsDouble() - linkSuspectedAt <= 2 * expected;
    }

    private double patience() {
      return Math.max(LEAST_PATIENCE, grace());
    }

    /** How long logs may hold up a commit before they pause. */
    private double grace() {
      return Math.max(length / 2, usualCommit);
    }

    private boolean isOverdue() {
      double taken = clock.getAsDouble() - barrierAt;
      return committing && taken > usualCommit + (usualCommit > 0 ? length / 2 : patience());
    }

    private boolean isLate(double since) {
      return clock.getAsDouble() - since > usualCommit + patience();
    }
  }

  /** What is known of a write that is under way. */
  private final class Flight {
    final double startedAt = clock.getAsDouble();

    /** When its latest try began, and what had been {@link #carried} by then. */
    double triedAt = startedAt;

    long carriedBefore = carried;

    /** What would have been carried once the writes that began before it had landed. */
    long carriedAhead = carriedOnceLanded(this);

    boolean withdrawn;

    /** Of a log: the size of its present part, whether that has been sent, and what is left. */
    long part;

    /** How many bytes of logs the node had sent before that part. */
    final long sentBefore = logBytesSent;

    /** When the oldest part then in the link was sent, and the bytes sent from then on. */
    double aheadSince = startedAt;

    long ahead;

    boolean sent;
    long unsent;
    boolean asked;
    boolean crossed;

    /** When its receipt was asked for, and the bytes of logs that were in the link then. */
    double askedAt;

    long askedBehind;
  }

  private static final class Lane {
    final Deque<Write> waiting = new ArrayDeque<>();

    /** Oldest first. */
    final Map<Write, Flight> running = new LinkedHashMap<>();

    /** These keep their slots, but don't count as running. */
    final Map<Write, Flight> hanging = new HashMap<>();

    /** Logs that are between two parts, with the bytes that each has left. */
    final Map<Write, Long> held = new LinkedHashMap<>();

    boolean hasRunFor(double seconds, double now) {
      return running.values().stream().limit(1).anyMatch(it -> now - it.startedAt > seconds);
    }

    boolean hasWaiting() {
      return !waiting.isEmpty() || !held.isEmpty();
    }

    boolean hasSlot(int slots) {
      return running.size() + hanging.size() < slots;
    }

    long runningBytes() {
      return running.keySet().stream().mapToLong(Write::bytes).sum();
    }
  }

  private final DoubleSupplier clock;
  private final List<Epochs> pipelines = new ArrayList<>();
  private final Map<Priority, Lane> lanes =
      Stream.of(Priority.values()).collect(Collectors.toMap(it -> it, _ -> new Lane()));
  private final Lane logs = lane(CAPTURE);
  private final LogBudget budget = new LogBudget();
  private final LogWindow window = new LogWindow();
  private boolean paused;

  /** The pipelines whose commits logs give way to, and the shortest of their epochs. */
  private List<Epochs> busy = List.of();

  private double shortestBusyEpoch;

  /** Whether the store has been seen to keep to a log's parts, as a directory does not. */
  private boolean takesParts;

  /** Whether it was for the budget that a log last had to wait. */
  private boolean budgetSpent;

  private long logBytesSent;
  private double lastCrossedWasSentAt = Double.NEGATIVE_INFINITY;
  private double logEndedAt = Double.NEGATIVE_INFINITY;

  /** Up to the least patience. Each of a commit's requests may take as long, and go unnoticed. */
  private double lastLogSeconds;

  /** When a log or a commit last ended. */
  private double busyAt;

  /**
   * The most bytes that have landed one write after another. A link that writes share in turns has
   * had as much room for any write that was under way all along.
   */
  private long carried;

  UploadSchedule(DoubleSupplier clock) {
    this.clock = clock;
    budget.protect(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
    window.protect(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
  }

  Epochs open(double epochLength) {
    var epochs = new Epochs(epochLength);
    pipelines.add(epochs);
    protectEpochs();
    return epochs;
  }

  /** Tasks that have left may run on other nodes, so the last terms stay when there are none. */
  private void protectEpochs() {
    if (pipelines.isEmpty()) {
      busy = List.of();
      return;
    }
    double bytesASecond = pipelines.stream().mapToDouble(it -> it.bytesASecond).sum();
    // Those with the longest epochs count even when idle, so that some always do.
    double longest = pipelines.stream().mapToDouble(it -> it.length).max().orElseThrow();
    busy = pipelines.stream().filter(it -> !it.isIdle() || it.length == longest).toList();
    double shortest = least(busy, it -> it.length);
    // A pause for one that has turned idle would last until a longer epoch ends.
    paused &= shortest <= shortestBusyEpoch || busy.size() == pipelines.size();
    shortestBusyEpoch = shortest;
    budget.protect(shortest, least(pipelines, it -> it.length), bytesASecond);
    window.protect(least(busy, Epochs::lasts), least(pipelines, Epochs::lasts), bytesASecond);
  }

  private static double least(List<Epochs> pipelines, ToDoubleFunction<Epochs> seconds) {
    return pipelines.stream().mapToDouble(seconds).min().orElseThrow();
  }

  /** Says that the node has made so much more of logs, which may be added much later. */
  void logged(long bytes) {
    window.logged(bytes, clock.getAsDouble());
  }

  void add(Write write) {
    lane(write.priority()).waiting.add(write);
  }

  /** Forgets the chosen writes that have not started, and returns them. */
  List<Write> withdraw(Predicate<Write> chosen) {
    var unstarted =
        lanes.values().stream().flatMap(it -> it.waiting.stream()).filter(chosen).toList();
    for (Lane lane : lanes.values()) {
      lane.waiting.removeIf(chosen);
      lane.running.forEach((write, flight) -> flight.withdrawn |= chosen.test(write));
    }
    return unstarted;
  }

  /** Says that a write that has started is being sent, perhaps again. */
  void trying(Write write) {
    Lane lane = lane(write.priority());
    if (lane.held.containsKey(write)) {
      return;
    }
    Flight hung = lane.hanging.remove(write);
    Flight flight = lane.running.computeIfAbsent(write, _ -> new Flight());
    flight.triedAt = clock.getAsDouble();
    flight.carriedBefore = carried;
    flight.carriedAhead = carriedOnceLanded(flight);
    flight.part = hung != null ? hung.part : flight.part;
    flight.sent = flight.asked = flight.crossed = false;
  }

  /** Says that a log has sent its part. If it has more, it waits for {@link Write#start}. */
  void sent(Write log, long unsent) {
    takesParts = true;
    Flight flight = logs.running.getOrDefault(log, logs.hanging.get(log));
    if (flight != null) {
      flight.sent = true;
      flight.unsent = unsent;
      if (unsent > 0) {
        askForReceipt(log, flight);
      }
    }
  }

  private void askForReceipt(Write log, Flight flight) {
    if (flight.sent && !flight.asked) {
      flight.asked = true;
      flight.askedAt = clock.getAsDouble();
      flight.askedBehind = bytesInLink();
      log.askForReceipt();
    }
  }

  /** Says that the receipt for a log's present part has come. */
  void crossed(Write log) {
    Flight flight = logs.running.getOrDefault(log, logs.hanging.get(log));
    if (flight == null || !flight.asked) {
      return;
    }
    window.receiptTook(flight.askedBehind, clock.getAsDouble() - flight.askedAt);
    leftTheLink(flight);
    if (flight.unsent > 0) {
      logs.running.remove(log);
      logs.hanging.remove(log);
      logs.held.put(log, flight.unsent);
      logEndedAt = busyAt = clock.getAsDouble();
    }
  }

  private void leftTheLink(Flight flight) {
    if (!flight.crossed) {
      flight.crossed = true;
      boolean risky = flight.part + bytesInLink() > window.safeBytes();
      double now = clock.getAsDouble();
      window.crossed(flight.part, flight.triedAt, now, logs.hasWaiting());
      window.measured(flight.ahead + flight.part, now - flight.aheadSince);
      // One that a later part has overtaken was held up by the store, and not by the link.
      if (flight.sent && risky && flight.triedAt >= lastCrossedWasSentAt) {
        busy.forEach(it -> it.sawCross(flight, now - flight.triedAt));
      }
      lastCrossedWasSentAt = Math.max(lastCrossedWasSentAt, flight.triedAt);
    }
  }

  /** Says that a write is no longer under way, whether or not it landed. */
  void ended(Write write, boolean landed) {
    lane(write.priority()).hanging.remove(write);
    lane(write.priority()).held.remove(write);
    Flight flight = lane(write.priority()).running.remove(write);
    if (flight == null) {
      return;
    }
    if (write.priority() == CAPTURE) {
      if (landed) {
        leftTheLink(flight);
      }
      logEnded(write, flight.startedAt, landed);
    }
    if (landed) {
      carried = Math.max(carried, flight.carriedBefore + write.bytes());
      findHanging(flight.triedAt);
    }
  }

  private long carriedOnceLanded(Flight behind) {
    return logs.running.entrySet().stream()
        .filter(it -> it.getValue() != behind)
        .mapToLong(it -> it.getValue().carriedBefore + it.getKey().bytes())
        .reduce(carried, Math::max);
  }

  /** Looks among the writes that were sent before one that has just landed. */
  private void findHanging(double sentAt) {
    boolean logsRan = !logs.running.isEmpty();
    for (Lane lane : lanes.values()) {
      lane.running.forEach((write, flight) -> {
        boolean hadRoom = lane == logs && carried - flight.carriedAhead >= write.bytes();
        if ((flight.withdrawn || hadRoom) && flight.triedAt < sentAt && isLate(flight.triedAt)) {
          lane.hanging.put(write, flight);
        }
      });
      lane.hanging.keySet().forEach(lane.running::remove);
    }
    // If the logs that seemed to be in the way all hang, there is nothing to pause for.
    paused &= !(logsRan && logs.running.isEmpty());
  }

  private void logEnded(Write write, double startedAt, boolean landed) {
    logEndedAt = busyAt = clock.getAsDouble();
    lastLogSeconds = Math.min(LEAST_PATIENCE, busyAt - startedAt);
    paused |= budget.isStuck();
    if (paused || isLate(startedAt)) {
      budget.forfeit(write.bytes());
    } else if (landed
        && pipelines.stream().noneMatch(it -> it.foundLate && it.mayWaitForTheLink())) {
      double commit =
          pipelines.stream().mapToDouble(it -> it.usualCommit).filter(it -> it > 0).min().orElse(0);
      budget.landed(write.bytes(), startedAt, busyAt, logs.hasWaiting(), budgetSpent, commit);
    }
  }

  /** Says that a write has ended because it was aborted. It goes again before any other. */
  void aborted(Write write) {
    ended(write, false);
    lane(write.priority()).waiting.addFirst(write);
  }

  /** Starts and aborts writes. Call it after each change, and often while any write waits. */
  void advance() {
    protectEpochs();
    giveWay();
    start(lane(CHECKPOINT));
    start(lane(OUTPUT));
    boolean late = hasLate(lane(CHECKPOINT));
    boolean large = isStateLarge();
    // Tasks that spill write state all the time, and would in the end wait for starved merges.
    if (!late && !(large && isCommitting())) {
      start(lane(COMPACTION));
    }
    if (!(late || large || paused || hasLate(lane(OUTPUT)))
        && pipelines.stream().noneMatch(Epochs::needsTheLink)) {
      startLogs();
    }
  }

  private void giveWay() {
    double now = clock.getAsDouble();
    for (Epochs epochs : pipelines) {
      if (isStateLarge() && lane(CHECKPOINT).hasRunFor(epochs.patience(), now)) {
        epochs.crowdedAt = now;
      }
      if (epochs.committing
          && lanes.values().stream().anyMatch(it -> it.hasRunFor(epochs.patience(), now))) {
        epochs.linkSuspectedAt = now;
      }
      if (epochs.committing && epochs.isLate(epochs.barrierAt) && !epochs.foundLate) {
        epochs.foundLate = true;
        budget.halve();
      }
      if (epochs.isOverdue() && logs.hasRunFor(epochs.grace(), now) && busy.contains(epochs)) {
        pause(logs.hasRunFor(epochs.patience(), now));
      }
    }
    // An idle pipeline has no commit to wait for.
    paused &=
        isCommitting()
            || !logs.running.isEmpty()
            || pipelines.stream().anyMatch(it -> now - busyAt < it.length);
  }

  /**
   * The safe bytes are left to land, so that logs make progress on any link. So is the oldest log
   * unless it is {@code slow}, since any write may outlast a short epoch.
   */
  private void pause(boolean slow) {
    paused = true;
    long inFlight = 0;
    for (Write log : logs.running.keySet()) {
      boolean spared = inFlight == 0 && !slow;
      inFlight += log.bytes();
      if (inFlight > budget.safeBytes() && !spared) {
        log.abort();
      }
    }
  }

  private void start(Lane lane) {
    while (!lane.waiting.isEmpty() && lane.hasSlot(SLOTS)) {
      Write write = lane.waiting.remove();
      start(lane, write, write.bytes());
    }
  }

  private void start(Lane lane, Write write, long part) {
    var flight = new Flight();
    flight.part = part;
    if (lane == logs) {
      Flight oldest = logsInLink().findFirst().orElse(flight);
      flight.aheadSince = oldest.startedAt;
      flight.ahead = logBytesSent - oldest.sentBefore;
      logBytesSent += part;
    }
    lane.running.put(write, flight);
    write.start(part);
  }

  private void startLogs() {
    budgetSpent = false;
    while (logs.hasWaiting() && logs.hasSlot(LOG_SLOTS)) {
      Write log = logs.held.keySet().stream().findFirst().orElseGet(logs.waiting::element);
      boolean begun = logs.held.containsKey(log);
      if (!begun && !logs.running.isEmpty() && logs.runningBytes() + log.bytes() > budget.bytes()) {
        budgetSpent = true;
        return;
      }
      long part = Math.min(logs.held.getOrDefault(log, log.bytes()), window.bytes());
      long room = window.bytes() - bytesInLink();
      // Only a log's first part is cut to fit, or it could be left with a sliver for each.
      if (room > 0 && !begun && takesParts && window.isHeldByIdleEpochs()) {
        part = Math.min(part, room);
      }
      if (part > room) {
        logs.running.forEach(this::askForReceipt);
        return;
      }
      if (begun) {
        logs.held.remove(log);
      } else {
        logs.waiting.remove();
      }
      start(logs, log, part);
    }
  }

  private long bytesInLink() {
    return logsInLink().mapToLong(it -> it.part).sum();
  }

  private Stream<Flight> logsInLink() {
    return logs.running.values().stream().filter(it -> !it.crossed);
  }

  private boolean isStateLarge() {
    return lane(CHECKPOINT).runningBytes() >= Pack.MOST_PIECE_BYTES;
  }

  private boolean isCommitting() {
    return pipelines.stream().anyMatch(Epochs::mayWaitForTheLink);
  }

  private boolean isLate(double since) {
    return pipelines.stream().anyMatch(it -> it.isLate(since));
  }

  private boolean hasLate(Lane lane) {
    return lane.running.values().stream().limit(1).anyMatch(it -> isLate(it.startedAt));
  }

  /** Whether the passing of time alone could start or abort a write. */
  boolean needsWatching() {
    return !logs.running.isEmpty() || lanes.values().stream().anyMatch(Lane::hasWaiting);
  }

  /** Whether logs are giving way, or any write has been under way for long. */
  boolean congested() {
    return paused
        || budget.bytes() < budget.safeBytes()
        || lanes.values().stream()
            .anyMatch(it -> it.hasRunFor(LEAST_PATIENCE, clock.getAsDouble()));
  }

  /** Every write that is under way, whether or not it hangs. */
  Stream<Write> running() {
    return lanes.values().stream()
        .flatMap(lane -> Stream.of(lane.running, lane.hanging, lane.held))
        .flatMap(writes -> writes.keySet().stream());
  }

  long mostLogBytes() {
    return budget.objectBytes(window.logBytesASecond());
  }

  private Lane lane(Priority priority) {
    return Objects.requireNonNull(lanes.get(priority));
  }
}
