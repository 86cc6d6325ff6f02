package dev.reprise.incident.fetch;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the lines of a source that sent one of a chain's operators nothing. No record leads back to
 * such a line, and yet a filter that wrongly dropped it may be the cause. Only the code can tell
 * which key it would have had, so the chain takes them all, or says that it has not. The same goes
 * for the keys at which a keyed operator had an event that sent nothing.
 */
final class DroppedLines {
  private static final int MOST_LINES = 50_000;
  private static final long MOST_BYTES = 32 << 20;

  /** Where there are too many, so many are taken, to show whether other code lets some through. */
  private static final int SAMPLE_LINES = 1000;

  /** A key comes with its whole history, so a keyed operator's limit is on all of its events. */
  private static final int MOST_KEYED_EVENTS = 10_000;

  private static final int EPOCHS_AT_ONCE = 8;

  private record Line(ChainFetch.Seen event, int bytes) {}

  private record Counts(long events, boolean oneRecordEach) {}

  private final ChainWindow window;

  /** By operator, the epochs at which the chain's parts of it begin and end. */
  private final Map<String, LongSummaryStatistics> spans = new TreeMap<>();

  DroppedLines(ChainWindow window) {
    this.window = window;
  }

  /** Notes a keyed part of the chain. */
  void note(Contents part) {
    var span = spans.computeIfAbsent(part.operator(), _ -> new LongSummaryStatistics());
    span.accept(part.firstEpoch());
    span.accept(part.lastEpoch());
  }

  Set<ChainFetch.Seen> find(Plan.Operator sender) throws IOException {
    Set<ChainFetch.Seen> found = new LinkedHashSet<>();
    for (var operator : spans.entrySet()) {
      if (sender.ports().stream()
          .anyMatch(it -> !it.sink() && it.target().equals(operator.getKey()))) {
        LongSummaryStatistics span = operator.getValue();
        var epochs = window.epochs(sender.name()).subSet(span.getMin(), true, span.getMax(), true);
        if (sender.kind() == Plan.Kind.SOURCE) {
          find(sender.name(), operator.getKey(), List.copyOf(epochs.reversed()))
              .forEach(it -> found.add(it.event));
        } else {
          found.addAll(silentKeys(sender.name(), operator.getKey(), List.copyOf(epochs)));
        }
      }
    }
    return found;
  }

  /** Each key's last event that sent the operator nothing. */
  private Collection<ChainFetch.Seen> silentKeys(String sender, String operator, List<Long> epochs)
      throws IOException {
    List<Counts> counts = new ArrayList<>();
    for (var each = ReadAhead.of(epochs, EPOCHS_AT_ONCE, it -> count(sender, operator, it));
        each.hasNext(); ) {
      counts.add(each.next());
    }
    if (counts.stream().mapToLong(Counts::events).sum() > MOST_KEYED_EVENTS
        || !epochs.stream().allMatch(window::isCheap)) {
      if (!counts.stream().allMatch(Counts::oneRecordEach)) {
        window.limit(Contents.Chain.lacksSilentKeys(sender, operator));
      }
      return List.of();
    }
    Map<Bytes, ChainFetch.Seen> last = new LinkedHashMap<>();
    for (long epoch : epochs) {
      Capture capture = window.capture(epoch);
      for (Plan.Task task : capture.plan().tasks(sender)) {
        BitSet routes = routesTo(capture.plan(), task, operator);
        var reader = new SliceReader(capture, task);
        for (int segment = 0; segment < reader.segments(); segment++) {
          for (var placed : reader.pick(segment, it -> isSilent(it.event(), routes)).placed()) {
            var event = ChainFetch.Seen.of(epoch, task.index(), placed);
            last.put(event.key(), event);
          }
        }
      }
      last.keySet().removeAll(TableCopies.keys(capture.plan(), sender));
    }
    return last.values();
  }

  /** Reads only the logs' indexes. */
  private Counts count(String sender, String operator, long epoch) throws IOException {
    Capture capture = window.capture(epoch);
    long events = 0;
    boolean oneRecordEach = true;
    for (Plan.Task task : capture.plan().tasks(sender)) {
      var index = new SliceReader(capture, task);
      events += index.events();
      oneRecordEach &=
          routesTo(capture.plan(), task, operator).stream().mapToLong(index::sent).sum()
              == index.events();
    }
    return new Counts(events, oneRecordEach);
  }

  private static boolean isSilent(Event event, BitSet routes) {
    return event.outputs().stream().noneMatch(it -> routes.get(it.route()));
  }

  private List<Line> find(String source, String operator, List<Long> epochs) throws IOException {
    List<Line> found = new ArrayList<>();
    boolean whole = true;
    for (var each = ReadAhead.of(epochs, EPOCHS_AT_ONCE, it -> inEpoch(source, operator, it));
        each.hasNext() && !areTooMany(found); ) {
      Optional<List<Line>> lines = each.next();
      lines.ifPresent(found::addAll);
      whole &= lines.isPresent();
    }
    if (whole && !areTooMany(found)) {
      return found;
    }
    window.limit(Contents.Chain.lacksDroppedLines(source, operator));
    return found.subList(0, Math.min(found.size(), SAMPLE_LINES));
  }

  private static boolean areTooMany(List<Line> lines) {
    return lines.size() > MOST_LINES || lines.stream().mapToLong(Line::bytes).sum() > MOST_BYTES;
  }

  /** Empty if the epoch may have some, but its logs are too large to read through. */
  private Optional<List<Line>> inEpoch(String source, String operator, long epoch)
      throws IOException {
    if (!window.isCheap(epoch)) {
      return count(source, operator, epoch).oneRecordEach
          ? Optional.of(List.of())
          : Optional.empty();
    }
    Capture capture = window.capture(epoch);
    List<Line> found = new ArrayList<>();
    for (Plan.Task task : capture.plan().tasks(source)) {
      addDropped(capture, task, routesTo(capture.plan(), task, operator), found);
    }
    return Optional.of(found);
  }

  private static void addDropped(Capture capture, Plan.Task task, BitSet routes, List<Line> found)
      throws IOException {
    long epoch = capture.epoch().number();
    var steps = new StepReader(capture, task);
    for (Frame frame; found.size() <= MOST_LINES && (frame = steps.next()) != null; ) {
      for (Event line :
          frame instanceof Step step ? step.split(_ -> Bytes.EMPTY) : List.<Event>of()) {
        if (isSilent(line, routes)) {
          var event =
              new ChainFetch.Seen(
                  epoch, task.index(), line.number(), line.kind(), Bytes.EMPTY, -1, 0);
          found.add(new Line(event, line.input().length()));
        }
      }
    }
  }

  /** A window and the adder of its hot keys count as one, since each line goes to either. */
  private static BitSet routesTo(Plan plan, Plan.Task task, String operator) {
    var found = new BitSet();
    List<Plan.Route> routes = plan.routes(task);
    for (int number = 0; number < routes.size(); number++) {
      Plan.Route route = routes.get(number);
      found.set(
          number,
          route.consumer() != null
              && unspread(plan, route.target()).equals(unspread(plan, operator)));
    }
    return found;
  }

  private static String unspread(Plan plan, String name) {
    Plan.Operator operator = plan.operator(name);
    return Objects.requireNonNullElse(plan.spreadBy(operator), operator).name();
  }
}
