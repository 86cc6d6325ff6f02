package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Exam papers, whose marks are added up by subject and question. */
record ExamsWorkload(long seed, int events) implements Workload {
  private static final List<String> QUESTIONS =
      List.of("essay", "oral", "part1", "part2", "part3", "practical", "quiz", "reading");

  private record Paper(String candidate, String subject, long time, Map<String, Long> marks) {
    String line() {
      return "{\"candidate\":\""
          + candidate
          + "\",\"subject\":\""
          + subject
          + "\",\"ts\":"
          + time
          + ",\"marks\":"
          + Workload.json(marks)
          + "}";
    }
  }

  private static final class Totals {
    final Map<String, Long> marks = new TreeMap<>();
    long papers;

    Tally line() {
      return Tally.of("{\"papers\":" + papers + ",\"marks\":" + Workload.json(marks) + "}");
    }
  }

  @Override
  public boolean usesKafka() {
    return false;
  }

  @Override
  public List<String> inputs() {
    return List.of("papers");
  }

  @Override
  public List<String> outputs() {
    return List.of("subjects", "distinctions");
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    to.accept("papers", paper(event).line().getBytes(UTF_8));
  }

  private Paper paper(int event) {
    var random = new SplittableRandom(Draws.mix(Draws.mix(seed) + event));
    var marks = new TreeMap<String, Long>();
    for (String question : QUESTIONS) {
      if (random.nextBoolean()) {
        marks.put(question, random.nextLong(41));
      }
    }
    return new Paper(
        "c" + random.nextInt(1_000_000),
        "subject-" + random.nextInt(300),
        1_750_000_000_000L + event / 10 - random.nextInt(4000),
        marks);
  }

  @Override
  public void check(Published published) throws IOException {
    Map<String, Totals> sheets = new HashMap<>();
    Tally distinctions = Tally.NONE;
    for (int event = 0; event < events; event++) {
      Paper paper = paper(event);
      if (paper.marks.getOrDefault("essay", 0L) == 40) {
        distinctions = distinctions.plus(Tally.of(paper.line()));
      }
      Totals sheet =
          sheets.computeIfAbsent(paper.subject + " " + paper.time / 20_000, _ -> new Totals());
      sheet.papers++;
      paper.marks.forEach((question, mark) -> sheet.marks.merge(question, mark, Long::sum));
    }
    published.tally("distinctions").expect("distinctions", distinctions);
    published
        .tally("subjects")
        .expect(
            "subjects", sheets.values().stream().map(Totals::line).reduce(Tally.NONE, Tally::plus));
  }
}
