package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The spans of requests, most of which are small. The events of a block are its spans in a shuffled
 * order, so the last block lacks some, and no request outlasts its block.
 */
record TracesWorkload(long seed, int events) implements Workload {
  private static final int BLOCK = 1 << 14;

  /** This many spans in a row are divided among a few requests. */
  private static final int RUN = 64;

  private static final int SERVICES = 80;
  private static final long SLIDE_MILLIS = 20_000;
  private static final List<String> VERBS = List.of("get", "get", "list", "put", "check");
  private static final List<String> ZONES = List.of("east-a", "east-b", "west-a");

  /** Its number, and those of its request's first span and of its parent, which may be -1. */
  private record DrawnSpan(
      int number,
      int root,
      int parent,
      String service,
      String operation,
      long time,
      int micros,
      boolean failed,
      String tags) {}

  private record ServiceWindow(String service, long end) {}

  private static final class CallTotals {
    final Map<Integer, Long> histogram = new TreeMap<>();
    long calls;
    long errors;

    @Override
    public String toString() {
      return "{\"calls\":"
          + calls
          + ",\"errors\":"
          + errors
          + ",\"histogram\":"
          + Workload.json(histogram)
          + "}";
    }
  }

  @Override
  public List<String> inputs() {
    return List.of("spans");
  }

  @Override
  public List<String> outputs() {
    return List.of("requests", "services");
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    DrawnSpan span = span(event);
    String json =
        String.join(
            ",",
            "{\"traceId\":\"" + traceId(span.root) + "\"",
            "\"spanId\":\"" + id(span.number) + "\"",
            "\"parentId\":" + (span.parent < 0 ? "null" : "\"" + id(span.parent) + "\""),
            "\"service\":\"" + span.service + "\"",
            "\"operation\":\"" + span.operation + "\"",
            "\"ts\":" + span.time,
            "\"micros\":" + span.micros,
            "\"tags\":{" + span.tags + "}}");
    to.accept("spans", json.getBytes(UTF_8));
  }

  private DrawnSpan span(int event) {
    int number = event - event % BLOCK + event % BLOCK * 6151 % BLOCK;
    var sizes = new Draws(~seed, number / RUN);
    int root = number - number % RUN;
    for (int next = root; next <= number; next += sizes.skewed(40)) {
      root = next;
    }
    var draws = new Draws(seed, event);
    boolean failed = draws.below(50) == 0;
    return new DrawnSpan(
        number,
        root,
        number == root ? -1 : root + draws.below(number - root),
        "service-" + draws.skewed(SERVICES),
        draws.oneOf(VERBS) + "-" + draws.skewed(30),
        draws.time,
        50 * draws.skewed(4000) + draws.below(50),
        failed,
        "\"status\":\""
            + (failed ? 503 : 200)
            + "\",\"zone\":\""
            + draws.oneOf(ZONES)
            + "\""
            + (draws.below(3) == 0 ? ",\"tenant\":\"t" + draws.skewed(5000) + "\"" : ""));
  }

  private String id(int number) {
    return HexFormat.of().toHexDigits(Draws.mix(Draws.mix(seed) ^ number));
  }

  private String traceId(int root) {
    return id(~root) + id(root);
  }

  @Override
  public void check(Published published) throws IOException {
    Map<ServiceWindow, Map<String, CallTotals>> services = new ConcurrentHashMap<>();
    Tally requests =
        IntStream.range(0, Math.ceilDiv(events, BLOCK))
            .parallel()
            .boxed()
            .flatMap(block ->
                IntStream.range(block * BLOCK, Math.min(events, (block + 1) * BLOCK))
                    .mapToObj(this::span)
                    .collect(groupingBy(DrawnSpan::root))
                    .values()
                    .stream())
            .map(spans -> {
              addCalls(spans, services);
              return request(spans);
            })
            .reduce(Tally.NONE, Tally::plus);
    published.tally("requests").expect("requests", requests);
    published
        .tally("services")
        .expect(
            "services",
            services.entrySet().stream()
                .map(it ->
                    Tally.of(
                        "{\"service\":\""
                            + it.getKey().service
                            + "\",\"end\":"
                            + it.getKey().end
                            + ",\"callers\":"
                            + Workload.json(it.getValue())
                            + "}"))
                .reduce(Tally.NONE, Tally::plus));
  }

  private Tally request(List<DrawnSpan> spans) {
    String entry =
        spans.stream()
            .filter(it -> it.parent < 0)
            .map(it -> it.operation)
            .findAny()
            .orElse("unknown");
    return Tally.of(
        String.join(
            ",",
            "{\"trace_id\":\"" + traceId(spans.getFirst().root) + "\"",
            "\"entry\":\"" + entry + "\"",
            "\"spans\":" + spans.size(),
            "\"errors\":" + spans.stream().filter(it -> it.failed).count(),
            spans.stream()
                .map(it -> it.service)
                .distinct()
                .sorted()
                .collect(joining("\",\"", "\"services\":[\"", "\"]}"))));
  }

  /** A request's calls count ten seconds after its last span, in three windows. */
  private static void addCalls(
      List<DrawnSpan> spans, Map<ServiceWindow, Map<String, CallTotals>> services) {
    long time = spans.stream().mapToLong(it -> it.time).max().orElseThrow() + 10_000;
    for (DrawnSpan child : spans) {
      for (DrawnSpan parent : spans) {
        if (parent.number != child.parent || parent.service.equals(child.service)) {
          continue;
        }
        for (int slides = 1; slides <= 3; slides++) {
          var window =
              new ServiceWindow(child.service, (time / SLIDE_MILLIS + slides) * SLIDE_MILLIS);
          var callers = services.computeIfAbsent(window, _ -> new TreeMap<>());
          synchronized (callers) {
            CallTotals totals = callers.computeIfAbsent(parent.service, _ -> new CallTotals());
            totals.calls++;
            totals.errors += child.failed ? 1 : 0;
            totals.histogram.merge(Math.getExponent((double) child.micros) + 1, 1L, Long::sum);
          }
        }
      }
    }
  }
}
