package dev.reprise.incident.fetch;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds a source's lines that name one of a chain's keys but sent its operator nothing. No record
 * leads back to such a line, and yet a filter that wrongly dropped it may be the cause.
 */
final class DroppedLines {
  /** Each key is looked for in each dropped line, so an operator with more is passed over. */
  private static final int MOST_KEYS = 256;

  private static final int MOST_LINES = 1000;
  private static final int SAMPLE_LINES = 32;
  private static final int EPOCHS_AT_ONCE = 8;

  private final ChainWindow window;
  private final Plan plan;

  /** By operator, the texts of each key's parts, by their paths. */
  private final Map<String, List<Map<String, String>>> keys = new HashMap<>();

  private record Sent(long epoch, Plan.Channel channel, long place) {}

  /** By sender and operator, some of the chain's records. */
  private final Map<List<String>, Set<Sent>> samples = new HashMap<>();

  DroppedLines(ChainWindow window, Plan plan) {
    this.window = window;
    this.plan = plan;
  }

  void note(String operator, Set<ChainFetch.Seen> events) {
    Plan.Task task = plan.tasks(operator).getFirst();
    var describer = new Describer(plan, task);
    events.stream()
        .map(ChainFetch.Seen::key)
        .distinct()
        .forEach(key ->
            keys.computeIfAbsent(task.operator().name(), _ -> new ArrayList<>())
                .add(parts(describer, key)));
  }

  /** Notes a record of the chain. */
  void noteRecord(String operator, Plan.Channel channel, ChainFetch.Seen record) {
    Set<Sent> sample =
        samples.computeIfAbsent(
            List.of(channel.producer().operator().name(), operator), _ -> new HashSet<>());
    if (sample.size() < SAMPLE_LINES) {
      sample.add(new Sent(record.epoch(), channel, record.arrival()));
    }
  }

  private static Map<String, String> parts(Describer operator, Bytes key) {
    Map<String, String> parts = new HashMap<>();
    addParts("", Trees.of(operator.key(key)), parts);
    return parts;
  }

  private static void addParts(String path, JsonNode key, Map<String, String> parts) {
    if (key.isObject()) {
      key.forEachEntry((name, part) -> addParts(path + "/" + name, part, parts));
    } else if (key.isArray()) {
      for (int i = 0; i < key.size(); i++) {
        addParts(path + "/" + i, key.get(i), parts);
      }
    } else {
      parts.put(path, key.asText());
    }
  }

  /** The newest such lines of a source, in the epochs that are cheap to read through. */
  List<ChainFetch.Seen> find(Plan.Operator source) throws IOException {
    Map<String, List<Map<String, String>>> fed = new HashMap<>(keys);
    fed.keySet()
        .retainAll(
            source.ports().stream().filter(it -> !it.sink()).map(Plan.Port::target).toList());
    fed.values().removeIf(it -> it.size() > MOST_KEYS);
    List<Long> epochs =
        window.cheapEpochs().reversed().stream()
            .filter(it -> !fed.isEmpty() && window.has(it, source.name()))
            .toList();
    Map<String, List<Map<String, String>>> partly = new HashMap<>();
    for (var operator : fed.entrySet()) {
      if (operator.getValue().stream().anyMatch(key -> key.size() > 1)) {
        Set<String> made = madeByCode(source.name(), operator.getKey(), operator.getValue());
        if (!made.isEmpty()) {
          partly.put(operator.getKey(), without(made, operator.getValue()));
        }
      }
    }
    // Lines that name a whole key are sought apart, so that the others can't crowd them out.
    Set<ChainFetch.Seen> found = new LinkedHashSet<>(find(source, epochs, fed));
    if (!partly.isEmpty()) {
      found.addAll(find(source, epochs, partly));
    }
    return List.copyOf(found);
  }

  private static List<Map<String, String>> without(
      Set<String> paths, List<Map<String, String>> keys) {
    List<Map<String, String>> rests = new ArrayList<>();
    for (Map<String, String> key : keys) {
      Map<String, String> rest = new HashMap<>(key);
      rest.keySet().removeAll(paths);
      if (!rest.isEmpty()) {
        rests.add(rest);
      }
    }
    return rests;
  }

  /** The paths of the parts that lines have lacked, though they were sent for one of the keys. */
  private Set<String> madeByCode(String source, String operator, List<Map<String, String>> named)
      throws IOException {
    // The lines of a window's hot keys go to its adder.
    List<Sent> sample =
        plan.operators().stream()
            .filter(it -> requireNonNullElse(plan.spreadBy(it), it).name().equals(operator))
            .flatMap(it -> samples.getOrDefault(List.of(source, it.name()), Set.of()).stream())
            .toList();
    Set<String> made = new HashSet<>();
    for (var each = ReadAhead.of(sample, EPOCHS_AT_ONCE, this::text); each.hasNext(); ) {
      String text = each.next();
      named.stream()
          .map(key ->
              key.entrySet().stream()
                  .filter(it -> !text.contains(it.getValue()))
                  .map(Map.Entry::getKey)
                  .toList())
          .min(Comparator.comparingInt(List::size))
          .ifPresent(made::addAll);
    }
    return made;
  }

  private String text(Sent sent) throws IOException {
    var capture = window.capture(sent.epoch);
    Plan.Task source = sent.channel.producer();
    var segment = new SliceReader(capture, source).ofOutput(sent.channel.route(), sent.place);
    Event line = segment.placed().getFirst().event();
    return new Describer(capture.plan(), source).input(line.kind(), line.input());
  }

  private List<ChainFetch.Seen> find(
      Plan.Operator source, List<Long> epochs, Map<String, List<Map<String, String>>> fed)
      throws IOException {
    List<ChainFetch.Seen> found = new ArrayList<>();
    for (var each = ReadAhead.of(epochs, EPOCHS_AT_ONCE, it -> find(source, it, fed));
        each.hasNext() && found.size() < MOST_LINES * source.parallelism(); ) {
      found.addAll(each.next());
    }
    return found;
  }

  private List<ChainFetch.Seen> find(
      Plan.Operator source, long epoch, Map<String, List<Map<String, String>>> fed)
      throws IOException {
    List<ChainFetch.Seen> found = new ArrayList<>();
    for (Plan.Task task : window.capture(epoch).plan().tasks(source.name())) {
      found.addAll(find(task, epoch, fed));
    }
    return found;
  }

  private List<ChainFetch.Seen> find(
      Plan.Task source, long epoch, Map<String, List<Map<String, String>>> fed) throws IOException {
    var task = new Describer(window.capture(epoch).plan(), source);
    var steps = new StepReader(window.capture(epoch), source);
    List<ChainFetch.Seen> found = new ArrayList<>();
    for (Frame frame; found.size() < MOST_LINES && (frame = steps.next()) != null; ) {
      for (Event line :
          frame instanceof Step step ? step.split(_ -> Bytes.EMPTY) : List.<Event>of()) {
        if (fed.entrySet().stream()
            .anyMatch(it -> isDropped(line, task, it.getKey(), it.getValue()))) {
          found.add(
              new ChainFetch.Seen(
                  epoch, source.index(), line.number(), line.kind(), Bytes.EMPTY, -1, 0));
        }
      }
    }
    return found;
  }

  private static boolean isDropped(
      Event line, Describer task, String operator, List<Map<String, String>> keys) {
    if (line.outputs().stream()
        .anyMatch(it -> task.routes().get(it.route()).target().equals(operator))) {
      return false;
    }
    String text = task.input(line.kind(), line.input());
    return keys.stream().anyMatch(key -> key.values().stream().allMatch(text::contains));
  }
}
