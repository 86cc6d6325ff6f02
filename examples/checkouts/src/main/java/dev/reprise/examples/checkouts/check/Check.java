package dev.reprise.examples.checkouts.check;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.examples.checkouts.check.Traffic.Line;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Checks every line of a finished run, and shares no code with the pipeline or the engine.
 *
 * <p>Which records are late depends on how inputs merged, so that is read from the output. Each
 * must be behind its own file's watermark, and all other output must be exactly what the rest give.
 */
public final class Check {
  public static final List<String> OUTPUTS =
      List.of("settlements", "visits", "late-orders", "late-payments", "late-actions");

  private static final long LAG = 10_000;
  private static final long TIME_TO_PAY = 900_000;
  private static final long JOIN_LATENESS = 60_000;
  private static final long GAP = 300_000;

  /** How many lines were checked, how many of them were late records, and what is wrong. */
  public record Verdict(long lines, long late, List<String> faults) {
    @Override
    public String toString() {
      return "%d lines, %d of them late records; %d faults %s"
          .formatted(lines, late, faults.size(), faults.stream().limit(5).toList());
    }
  }

  /** The lines of each output that nothing has yet accounted for, and how often each is there. */
  private final Map<String, Map<String, Integer>> unexplained = new HashMap<>();

  private final List<String> faults = new ArrayList<>();
  private long late;

  private Check() {}

  /** {@code gen DIR CLICKS SEED} writes DIR/in; {@code check DIR CLICKS SEED} reads DIR/out. */
  public static void main(String[] words) throws IOException {
    if (words.length != 4 || !List.of("gen", "check").contains(words[0])) {
      System.err.println("usage: (gen | check) DIR CLICKS SEED");
      System.exit(2);
    }
    Traffic traffic = Traffic.draw(Integer.parseInt(words[2]), Long.parseLong(words[3]));
    if (words[0].equals("gen")) {
      traffic.write(Path.of(words[1], "in"));
    } else {
      Verdict verdict = of(traffic, Path.of(words[1], "out"));
      System.out.println(verdict);
      System.exit(verdict.faults.isEmpty() ? 0 : 1);
    }
  }

  /** Checks a folder with a folder for each output. */
  public static Verdict of(Traffic traffic, Path out) throws IOException {
    Map<String, List<String>> outputs = new HashMap<>();
    for (String output : OUTPUTS) {
      List<String> lines = new ArrayList<>();
      try (Stream<Path> files = Files.list(out.resolve(output))) {
        for (Path file : files.filter(it -> it.toString().endsWith(".jsonl")).toList()) {
          lines.addAll(Files.readAllLines(file));
        }
      }
      outputs.put(output, lines);
    }
    return of(traffic, outputs);
  }

  public static Verdict of(Traffic traffic, Map<String, List<String>> outputs) {
    var check = new Check();
    outputs.forEach(
        (output, lines) -> lines.forEach(line -> check.of(output).merge(line, 1, Integer::sum)));
    check.settlements(
        check.punctual(traffic.orders(), JOIN_LATENESS, "late-orders", Line::asOrder),
        check.punctual(traffic.payments(), JOIN_LATENESS, "late-payments", Line::asPayment));
    List<Line> actions = check.punctual(traffic.clicks(), 0, "late-actions", Check::asAction);
    actions.addAll(check.punctual(traffic.orders(), 0, "late-actions", Check::asAction));
    actions.sort(Comparator.comparingLong(Line::ts));
    actions.stream().collect(groupingBy(Line::of)).values().forEach(check::visits);
    check.unexplained.forEach((output, lines) ->
        lines.keySet().forEach(line -> check.faults.add(output + " should not have " + line)));
    return new Verdict(
        outputs.values().stream().mapToLong(List::size).sum(), check.late, check.faults);
  }

  private Map<String, Integer> of(String output) {
    return unexplained.computeIfAbsent(output, _ -> new HashMap<>());
  }

  /** Accounts for one line, and says whether it was there. */
  private boolean take(String output, String line) {
    boolean there = of(output).containsKey(line);
    of(output).computeIfPresent(line, (_, times) -> times == 1 ? null : times - 1);
    return there;
  }

  private void expect(String output, String line) {
    if (!take(output, line)) {
      faults.add(output + " lacks " + line);
    }
  }

  private static String asAction(Line line) {
    return "{\"id\":"
        + line.id()
        + ",\"customer\":\"c"
        + line.of()
        + "\",\"cents\":"
        + line.cents()
        + "}";
  }

  /** An input, less the records that could be late and were written as such. */
  private List<Line> punctual(
      List<Line> input, long lateness, String output, Function<Line, String> text) {
    long[] watermarks = new long[Traffic.PARTITIONS];
    Arrays.fill(watermarks, Long.MIN_VALUE);
    List<Line> punctual = new ArrayList<>();
    for (Line line : input) {
      if (line.ts() + lateness <= watermarks[line.partition()] && take(output, text.apply(line))) {
        late++;
      } else {
        punctual.add(line);
      }
      watermarks[line.partition()] = Math.max(watermarks[line.partition()], line.ts() - LAG);
    }
    return punctual;
  }

  private void settlements(List<Line> orders, List<Line> payments) {
    Map<Long, List<Line>> byOrder = payments.stream().collect(groupingBy(Line::of));
    for (Line order : orders) {
      List<Line> own =
          byOrder.getOrDefault(order.id(), List.of()).stream()
              .filter(it -> it.ts() >= order.ts() && it.ts() <= order.ts() + TIME_TO_PAY)
              .toList();
      String start = "{\"order\":" + order.id() + ",\"payment\":";
      if (own.isEmpty()) {
        expect("settlements", start + "null,\"owed_cents\":" + order.cents() + "}");
      }
      for (Line payment : own) {
        long owed = order.cents() - payment.cents();
        expect("settlements", start + payment.id() + ",\"owed_cents\":" + owed + "}");
      }
    }
  }

  /** Takes one customer's actions, in order of time. */
  private void visits(List<Line> actions) {
    int first = 0;
    for (int next = 1; next <= actions.size(); next++) {
      long end = actions.get(next - 1).ts() + GAP;
      if (next == actions.size() || actions.get(next).ts() >= end) {
        List<Line> visit = actions.subList(first, next);
        expect(
            "visits",
            "{\"customer\":\"c%s\",\"start\":%s,\"end\":%s,\"actions\":%s,\"cents\":%s}"
                .formatted(
                    visit.getFirst().of(),
                    visit.getFirst().ts(),
                    end,
                    visit.size(),
                    visit.stream().mapToLong(Line::cents).sum()));
        first = next;
      }
    }
  }
}
