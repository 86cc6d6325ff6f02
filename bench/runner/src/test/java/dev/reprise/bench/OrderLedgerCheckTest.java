package dev.reprise.bench;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Checker.Verdict;
import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Generator;
import dev.reprise.bench.referee.Reference;
import dev.reprise.examples.orderledger.OrderLedger;
import dev.reprise.junit.TestPipeline;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the checker accepts order-ledger's output, and rejects damage for the right reason.
 */
class OrderLedgerCheckTest {
  private static final Map<String, List<String>> GOOD = new HashMap<>();

  @TempDir static Path scratch;

  private record Arrival(Instant highestOfPartition, String line) {}

  @BeforeAll
  static void run() throws IOException {
    var arrivals = new ArrayList<Arrival>();
    for (Path partition : Folders.partitions(generate("in"))) {
      Instant highest = Instant.MIN;
      for (String line : Files.readAllLines(partition)) {
        var time = Instant.parse(Json.MAPPER.readTree(line).get("occurred_at").asText());
        highest = time.isAfter(highest) ? time : highest;
        arrivals.add(new Arrival(highest, line));
      }
    }
    arrivals.sort(Comparator.comparing(Arrival::highestOfPartition));
    try (var test = TestPipeline.of(OrderLedger::new)) {
      for (int from = 0; from < arrivals.size(); from += 100) {
        test.sendLines(
                "events",
                arrivals.subList(from, from + 100).stream()
                    .map(Arrival::line)
                    .collect(joining("\n")))
            .run();
      }
      test.finish();
      Reference.ORDER_LEDGER.outputs().forEach(output -> GOOD.put(output, test.lines(output)));
    }
  }

  private static Path generate(String folder) throws IOException {
    Path in = scratch.resolve(folder);
    Generator.generate(
        in,
        "--pipeline order-ledger --scans 4000 --merchants 20 --scans-per-event-second 1"
            .split(" ", -1));
    return in;
  }

  @Test
  void theGeneratorWritesTheSameBytesAgain() throws IOException {
    for (Path partition : Folders.partitions(generate("again"))) {
      assertThat(partition)
          .hasSameBinaryContentAs(scratch.resolve("in").resolve(partition.getFileName()));
    }
  }

  @Test
  void acceptsThePipelinesOutput() throws IOException {
    Verdict verdict = check(GOOD);
    assertThat(verdict.faults()).as(verdict.toString()).isZero();
    assertThat(verdict.summary()).doesNotContain(" 0 of ", " 0 unpaid", " 0 sales");
  }

  /** Replaces the first match in the first line that has one. A tilde is a line break. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          statements | .+                          | ``                                 | has no statement line
          statements | .+                          | $0~$0                              | duplicate statement line
          statements | "event_id":".               | "event_id":"x                      | is not in the input
          statements | "order_id":".               | "order_id":"x                      | is of order
          statements | "merchant":"                | $0x                                | at merchant
          statements | "since":"202                | "since":"201                       | it starts with
          statements | (\\.\\d{8})[1-9](Z","n":1,) | $10$2                              | it starts with
          statements | "n":1,                      | "n":2,                             | has n=
          statements | "k":1,                      | "k":2,                             | has k=
          statements | "due":(?=[1-9])             | $0-                                | has due=
          statements | "balance":(?=[1-9])         | $0-                                | has balance=
          statements | "balance":\\d+\\.\\d\\d     | $01                                | no amount of money
          statements | "memo":"                    | $0x                                | wrong memo
          statements | "memo":".*"                 | "memo":null                        | wrong memo
          statements | "memo":null                 | "memo":""                          | wrong memo
          statements | ,"memo":null                | ``                                 | memo is missing
          statements | ,"memo":null                | $0,"more":1                        | unknown or repeated
          unpaid     | .+                          | ``                                 | has no unpaid line
          unpaid     | .+                          | $0~$0                              | duplicate unpaid line
          unpaid     | (.*"since":"20)2(.*)        | $0~$11$2                           | should not have
          unpaid     | "n":1,                      | "n":2,                             | a wrong unpaid line
          unpaid     | "due":                      | $01                                | a wrong unpaid line
          unpaid     | "name":"                    | $0x                                | a wrong unpaid line
          unpaid     | "quantity":1,               | "quantity":2,                      | a wrong unpaid line
          unpaid     | "unit_price":               | $01                                | a wrong unpaid line
          unpaid     | \\[(\\{.*?}),(\\{.*?})      | [$2,$1                             | a wrong unpaid line
          sales      | .+                          | ``                                 | has no sales line
          sales      | .+                          | $0~$0                              | duplicate sales line
          sales      | :00Z                        | :01Z                               | is not in the input
          sales      | "units":                    | $01                                | expected Takings
          sales      | "revenue":                  | $01                                | expected Takings
          """)
  void rejectsDamage(String output, String regex, String replacement, String fault)
      throws IOException {
    var pattern = Pattern.compile(regex);
    var lines = new ArrayList<>(GOOD.get(output));
    int victim =
        IntStream.range(0, lines.size())
            .filter(i -> pattern.matcher(lines.get(i)).find())
            .findFirst()
            .orElseThrow();
    lines.set(
        victim, pattern.matcher(lines.get(victim)).replaceFirst(replacement.replace('~', '\n')));
    lines.remove("");
    var damaged = new HashMap<>(GOOD);
    damaged.put(output, lines);
    assertThat(check(damaged).firstFaults()).anyMatch(found -> found.contains(fault));
  }

  private static Verdict check(Map<String, List<String>> outputs) throws IOException {
    Path out = Files.createTempDirectory(scratch, "out");
    for (var output : outputs.entrySet()) {
      Files.write(
          Files.createDirectory(out.resolve(output.getKey())).resolve("part"), output.getValue());
    }
    return Checker.check(scratch.resolve("in"), out, false);
  }
}
