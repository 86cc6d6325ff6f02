package dev.reprise.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Parallel;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Counts at the servers, so that retries and every client are included. */
@Command(
    name = "requests",
    description =
        "Count MinIO servers' requests and bytes, and price them. Start the servers with"
            + " MINIO_PROMETHEUS_AUTH_TYPE=public.")
final class Requests implements Callable<Integer> {
  /** S3 Standard in us-east-1, in dollars. Deletes are free. */
  private static final double WRITE_OR_LIST = 0.005 / 1_000;

  private static final double READ = 0.0004 / 1_000;

  private static final Pattern COUNTER =
      Pattern.compile(
          "^minio_api_requests_(?:total\\{.*?name=\"(\\w+)\"|traffic_(\\w+_bytes)\\{).*} (\\S+)$",
          Pattern.MULTILINE);

  @Parameters(arity = "1..*", description = "Each server, as http://HOST:PORT.")
  List<String> servers;

  @Option(names = "--seconds", description = "Default: 60.")
  int seconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long start = System.nanoTime();
    Map<String, Double> before = counters();
    Thread.sleep(seconds * 1_000L - (System.nanoTime() - start) / 1_000_000);
    double dollars = 0;
    for (var counter : counters().entrySet()) {
      String name = counter.getKey();
      double anHour = (counter.getValue() - before.getOrDefault(name, 0.0)) * 3_600 / seconds;
      dollars +=
          anHour
              * (name.matches("(Put|Copy|List).*")
                  ? WRITE_OR_LIST
                  : name.matches("(Get|Head).*") ? READ : 0);
      if (anHour > 0) {
        System.out.printf("%s_an_hour=%.0f%n", name, anHour);
      }
    }
    System.out.printf("request_dollars_an_hour=%.2f%n", dollars);
    return 0;
  }

  private Map<String, Double> counters() throws IOException {
    Map<String, Double> sums = new TreeMap<>();
    for (String page : Parallel.map(Thread::startVirtualThread, servers, Requests::page)) {
      COUNTER
          .matcher(page)
          .results()
          .forEach(line ->
              sums.merge(
                  line.group(line.group(1) == null ? 2 : 1),
                  Double.parseDouble(line.group(3)),
                  Double::sum));
    }
    return sums;
  }

  private static String page(String server) throws IOException {
    try (InputStream in =
        URI.create(server + "/minio/metrics/v3/api/requests").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
