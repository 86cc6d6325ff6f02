package dev.reprise.examples.screening.check;

import dev.reprise.examples.screening.Screening;
import dev.reprise.examples.screening.Screening.Charge;
import dev.reprise.examples.screening.Screening.Rule;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks every line of the output. Which rule a charge met, which calls failed and where alerts
 * were cut all depend on timing, so it takes those from the output and checks that they could be
 * true.
 */
public final class Screened {
  public static final List<String> OUTPUTS = List.of("verdicts", "alerts");

  private static final Pattern VERDICT =
      Pattern.compile(
          "\\{\"id\":(?<id>\\d+),\"card\":\"(?<card>\\w+)\",\"nth\":(?<nth>\\d+),"
              + "\"category\":(null|\"(?<category>\\w+)\"),\"rule\":(?<rule>\\d+),"
              + "\"flagged\":(?<flagged>true|false),\"at\":(?<at>\\d+)}");
  private static final Pattern ALERT =
      Pattern.compile(
          "\\{\"id\":\"(?<id>[-0-9a-f]{36})\",\"card\":\"(?<card>\\w+)\","
              + "\"charges\":\\[(?<charges>[0-9,]+)],\"at\":(?<at>\\d+),\"last\":(?<last>true|false)}");

  /**
   * What was checked, and what is wrong.
   *
   * @param timed the alerts that the clock sent, rather than the end of input
   * @param unanswered the charges whose lookups failed, though they could have succeeded
   */
  public record Result(long lines, long timed, long unanswered, List<String> faults) {
    @Override
    public String toString() {
      return "%s lines, %s alerts sent by the clock, %s charges unanswered; %s faults %s"
          .formatted(lines, timed, unanswered, faults.size(), faults.stream().limit(5).toList());
    }
  }

  private final Charges traffic;
  private final Map<Long, Matcher> verdicts = new HashMap<>();
  private final Map<Long, Matcher> alertsByFirstCharge = new HashMap<>();
  private final Map<String, Queue<Long>> flagged = new HashMap<>();
  private final List<String> faults = new ArrayList<>();
  private long timed;
  private long unanswered;

  private Screened(Charges traffic) {
    this.traffic = traffic;
  }

  /** See the example's README. */
  public static void main(String[] words) throws IOException {
    if (List.of(words).equals(List.of("serve"))) {
      System.out.println(new Merchants(InetAddress.getLoopbackAddress()).url());
      return;
    }
    if (words.length != 4 || !List.of("gen", "check").contains(words[0])) {
      System.err.println("usage: serve | (gen | check) DIR CHARGES SEED");
      System.exit(2);
    }
    Charges drawn = Charges.draw(Integer.parseInt(words[2]), Long.parseLong(words[3]));
    if (words[0].equals("gen")) {
      drawn.write(Path.of(words[1], "in"));
    } else {
      Result result = of(drawn, Path.of(words[1], "out"));
      System.out.println(result);
      System.exit(result.faults.isEmpty() ? 0 : 1);
    }
  }

  public static Result of(Charges traffic, Path out) throws IOException {
    return of(traffic, lines(out.resolve("verdicts")), lines(out.resolve("alerts")));
  }

  private static List<String> lines(Path folder) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".jsonl")).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  public static Result of(Charges traffic, List<String> verdicts, List<String> alerts) {
    var check = new Screened(traffic);
    verdicts.forEach(line -> check.index(VERDICT, line, "id", check.verdicts));
    alerts.forEach(line -> check.index(ALERT, line, "charges", check.alertsByFirstCharge));
    check.require(
        check.verdicts.size() == traffic.charges().size(), "a verdict for each charge", "");
    check.verdicts();
    check.alerts();
    return new Result(verdicts.size() + alerts.size(), check.timed, check.unanswered, check.faults);
  }

  private void index(Pattern form, String line, String by, Map<Long, Matcher> into) {
    Matcher fields = form.matcher(line);
    require(
        fields.matches()
            && into.put(Long.valueOf(fields.group(by).split(",", 2)[0]), fields) == null,
        "a well-formed line, once",
        line);
  }

  private void verdicts() {
    Map<String, Long> counts = new HashMap<>();
    Map<String, Long> versions = new HashMap<>();
    for (Charge charge : traffic.charges()) {
      long nth = counts.merge(charge.card(), 1L, Long::sum);
      Matcher verdict = verdicts.get(charge.id());
      if (verdict == null) {
        faults.add(charge + " has no verdict");
        continue;
      }
      String line = verdict.group();
      String category = verdict.group("category");
      String truth = Merchants.category(charge.merchant());
      long version = number(verdict, "rule");
      require(verdict.group("card").equals(charge.card()), "its charge's card", line);
      require(number(verdict, "nth") == nth, "its card's charge " + nth, line);
      boolean over = false;
      if (category == null) {
        unanswered += truth == null ? 0 : 1;
        require(version == 0, "no rule", line);
      } else {
        require(category.equals(truth), "the category " + truth, line);
        long newest = versions.merge(charge.card() + category, version, Math::max);
        require(version == newest, "no older rule than its card's last charge met", line);
        if (version > 0 && version <= traffic.rules().size()) {
          Rule rule = traffic.rules().get((int) version - 1);
          require(rule.category().equals(category), "a rule of its category", line);
          over = charge.cents() > rule.limit();
        }
        require(version <= traffic.rules().size(), "a rule that was issued", line);
      }
      boolean flag = category == null || over;
      require(
          verdict.group("flagged").equals(Boolean.toString(flag)), "flagged to be " + flag, line);
      if (flag) {
        flagged.computeIfAbsent(charge.card(), _ -> new ArrayDeque<>()).add(charge.id());
      }
    }
  }

  /** A card's alerts must be its flagged charges, cut into runs, and none may be early. */
  private void alerts() {
    Set<String> ids = new HashSet<>();
    flagged.forEach((card, waiting) -> {
      while (!waiting.isEmpty()) {
        long first = waiting.element();
        Matcher alert = alertsByFirstCharge.remove(first);
        if (alert == null) {
          faults.add("no alert starts with the charge " + waiting.remove());
          continue;
        }
        String line = alert.group();
        for (String charge : alert.group("charges").split(",", -1)) {
          require(Long.valueOf(charge).equals(waiting.poll()), "its card's next charges", line);
        }
        boolean last = Boolean.parseBoolean(alert.group("last"));
        long due =
            number(Objects.requireNonNull(verdicts.get(first)), "at") + Screening.BATCH_MILLIS;
        require(
            last ? waiting.isEmpty() : number(alert, "at") >= due, "to wait until " + due, line);
        require(alert.group("card").equals(card) && ids.add(alert.group("id")), "its own id", line);
        timed += last ? 0 : 1;
      }
    });
    alertsByFirstCharge.values().forEach(alert -> faults.add("nothing explains " + alert.group()));
  }

  private static long number(Matcher fields, String name) {
    return Long.parseLong(fields.group(name));
  }

  private void require(boolean holds, String what, String line) {
    if (!holds) {
      faults.add("expected " + what + ": " + line);
    }
  }
}
