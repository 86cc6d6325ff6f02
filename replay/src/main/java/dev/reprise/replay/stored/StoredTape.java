package dev.reprise.replay.stored;

import static java.util.stream.Collectors.toCollection;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One task's whole epoch, with each step joined to the bytes that production sent. */
public final class StoredTape implements Tape {
  /** Shared by the consumers' logs, which are all read at once. */
  private static final int READS_AHEAD = 32;

  private static final int FEW = 8;

  private final Capture capture;
  private final Plan.Task task;
  private final StepReader steps;
  private final Map<Integer, RouteReader> routes = new TreeMap<>();
  private final Map<Integer, Queue<Bytes>> ownOutput = new HashMap<>();
  private @Nullable LogReader ownLog;
  private Frame.@Nullable Closing closing;
  private long events;

  /**
   * Starts at the epoch's opening.
   *
   * @param readConsumers false leaves out the routes whose bytes are in consumers' logs
   */
  public StoredTape(Capture capture, Plan.Task task, boolean readConsumers) throws IOException {
    this(capture, task, _ -> readConsumers);
  }

  /** Of the consumers' logs, reads only a few that it draws, since each takes megabytes. */
  public static StoredTape withFewConsumers(Capture capture, Plan.Task task) throws IOException {
    List<Integer> routes =
        IntStream.range(0, capture.plan().routes(task).size())
            .boxed()
            .collect(toCollection(ArrayList::new));
    Collections.shuffle(routes);
    return new StoredTape(capture, task, routes.subList(0, Math.min(FEW, routes.size()))::contains);
  }

  private StoredTape(Capture capture, Plan.Task task, IntPredicate readsConsumer)
      throws IOException {
    this.capture = capture;
    this.task = task;
    this.steps = new StepReader(capture, task);
    List<Plan.Route> all = capture.plan().routes(task);
    for (int number = 0; number < all.size(); number++) {
      int route = number;
      switch (EdgePlace.of(steps.opening().header(), route, all.get(route))) {
        case EdgePlace.Staged _ -> {
          var staged = new StagedPieces(capture.store(), capture.staged(task, route));
          routes.put(route, new RouteReader(staged, true));
        }
        case EdgePlace.OwnLog _ -> routes.put(route, new RouteReader(() -> nextOwn(route), false));
        case EdgePlace.ConsumerLog place -> {
          if (readsConsumer.test(route)) {
            int ahead = Math.max(2, READS_AHEAD / all.size());
            var log =
                new LogReader(new StoredLog(capture.store(), capture.log(place.consumer()), ahead));
            var sent = new SentRecords(log);
            routes.put(route, new RouteReader(() -> nextOn(place.channel(), sent), false));
          }
        }
      }
    }
  }

  private static @Nullable Bytes nextOn(int channel, SentRecords sent) throws IOException {
    SentRecords.Piece piece = sent.next();
    return piece == null ? null : piece.channel() == channel ? piece.records() : Bytes.EMPTY;
  }

  /** Outputs follow their causes, so a second reader of the log runs ahead to them. */
  private @Nullable Bytes nextOwn(int route) throws IOException {
    if (ownLog == null) {
      ownLog = new LogReader(new StoredLog(capture.store(), capture.log(task)));
    }
    Queue<Bytes> waiting = ownOutput.computeIfAbsent(route, _ -> new ArrayDeque<>());
    for (LogEntry entry; waiting.isEmpty() && (entry = ownLog.next()) != null; ) {
      if (entry instanceof LogEntry.Output output) {
        ownOutput.computeIfAbsent(output.route(), _ -> new ArrayDeque<>()).add(output.records());
      }
    }
    return waiting.poll();
  }

  /** For a reader that seldom looks at records: a step's input then stays packed. */
  public StoredTape leavingInputPacked() {
    steps.entries.leaveInputPacked();
    return this;
  }

  /** Whether steps have the bytes of this route. */
  public boolean reads(int route) {
    return routes.containsKey(route);
  }

  /** How much of the task's own log has been read. */
  public long position() {
    return steps.position();
  }

  @Override
  public @Nullable Frame next() throws IOException {
    Frame frame = closing == null ? steps.next() : closing;
    if (frame instanceof Step step) {
      events += step.events();
      return step.with(outputs());
    }
    if (frame instanceof Frame.Closing last && closing == null) {
      List<LogEntry.Output> leftOver = leftOver();
      if (!leftOver.isEmpty()) {
        closing = last;
        return Step.watermarks(events, Long.MIN_VALUE, Long.MIN_VALUE).with(leftOver);
      }
    }
    closing = null;
    return frame;
  }

  private List<LogEntry.Output> outputs() throws IOException {
    List<LogEntry.Output> outputs = new ArrayList<>();
    for (var route : routes.entrySet()) {
      long count = steps.sent(route.getKey());
      if (count > 0) {
        Bytes bytes = route.getValue().take(count);
        if (bytes == null) {
          throw new Damaged(
              "the store has fewer outputs of %s in epoch %d than its log counts"
                  .formatted(task, capture.epoch().number()));
        }
        outputs.add(new LogEntry.Output(route.getKey(), bytes));
      }
    }
    return outputs;
  }

  /** The first output on each route that no event accounts for. Replay will not give it either. */
  private List<LogEntry.Output> leftOver() throws IOException {
    List<LogEntry.Output> leftOver = new ArrayList<>();
    for (var route : routes.entrySet()) {
      Bytes first = route.getValue().take(1);
      if (first != null) {
        leftOver.add(new LogEntry.Output(route.getKey(), first));
        route.getValue().drain();
      }
    }
    return leftOver;
  }
}
