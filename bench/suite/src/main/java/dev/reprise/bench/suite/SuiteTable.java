package dev.reprise.bench.suite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Each run's processor time for an event, and how many times the first variant's it is. */
final class SuiteTable {
  private static final Pattern FIGURE = Pattern.compile("(\\w+)=([0-9]+(?:\\.[0-9]+)?)");

  private record Run(String pipeline, int variant, Map<String, Double> figures) {
    double get(String name) {
      return figures.getOrDefault(name, 0.0);
    }

    double nanos() {
      return 1e9 / get("events_per_cpu_s");
    }
  }

  private final List<String> variants;
  private final List<Run> runs = new ArrayList<>();

  SuiteTable(List<String> variants) {
    this.variants = variants;
  }

  /** Takes what {@code bench/run} printed. */
  void add(String pipeline, int variant, String report) {
    Map<String, Double> figures = new HashMap<>();
    FIGURE
        .matcher(report)
        .results()
        .forEach(it -> figures.put(it.group(1), Double.valueOf(it.group(2))));
    runs.add(new Run(pipeline, variant, figures));
  }

  @Override
  public String toString() {
    List<String> pipelines = runs.stream().map(Run::pipeline).distinct().toList();
    var text =
        new StringBuilder(
            "CPU ns an event in each round; the median over A's; shortest run; peak memory\n");
    for (int variant = 0; variant < variants.size(); variant++) {
      var rows = new StringBuilder();
      double logs = 0;
      for (String pipeline : pipelines) {
        double ratio = median(of(pipeline, variant)) / median(of(pipeline, 0));
        logs += Math.log(ratio);
        rows.append(row(of(pipeline, variant), ratio));
      }
      text.append(
          String.format(
              Locale.ROOT,
              "%c [%s] geometric mean x%.2f%n%s",
              'A' + variant,
              variants.get(variant),
              Math.exp(logs / pipelines.size()),
              rows));
    }
    return text.toString();
  }

  private List<Run> of(String pipeline, int variant) {
    return runs.stream()
        .filter(it -> it.pipeline.equals(pipeline) && it.variant == variant)
        .toList();
  }

  private static double median(List<Run> some) {
    double[] sorted = some.stream().mapToDouble(Run::nanos).sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  private static String row(List<Run> some, double ratio) {
    Run first = some.getFirst();
    double logShare = first.get("log_bytes_per_event") / first.get("input_bytes_per_event");
    long gaps = some.stream().mapToLong(it -> (long) it.get("gaps")).sum();
    return String.format(
        Locale.ROOT,
        " %s %s x%.2f %.0fs %.1fG%s%n",
        first.pipeline,
        some.stream()
            .map(it -> Long.toString(Math.round(it.nanos())))
            .collect(Collectors.joining(" ")),
        ratio,
        some.stream().mapToDouble(it -> it.get("wall_s")).min().orElseThrow(),
        some.stream().mapToDouble(it -> it.get("peak_rss_mib")).max().orElseThrow() / 1024,
        gaps > 0
            ? " " + gaps + " GAPS"
            : logShare > 0 ? " log " + Math.round(100 * logShare) + "%" : "");
  }
}
