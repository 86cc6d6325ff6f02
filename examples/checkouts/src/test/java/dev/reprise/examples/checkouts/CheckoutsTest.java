package dev.reprise.examples.checkouts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.examples.checkouts.Checkouts.Click;
import dev.reprise.examples.checkouts.Checkouts.Order;
import dev.reprise.examples.checkouts.Checkouts.Payment;
import dev.reprise.examples.checkouts.check.Check;
import dev.reprise.examples.checkouts.check.Traffic;
import dev.reprise.examples.checkouts.check.Traffic.Line;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class CheckoutsTest {
  private static final Traffic TRAFFIC = Traffic.draw(10_000, 1);
  private static final Map<String, List<String>> OUTPUTS = new HashMap<>();

  private record Arrival(String input, Line line, Object record) {}

  /** Keeps the inputs abreast, as they would be live, so that each has late records. */
  @BeforeAll
  static void run() {
    List<Arrival> all = new ArrayList<>();
    TRAFFIC
        .clicks()
        .forEach(
            it -> all.add(new Arrival("clicks", it, new Click(it.id(), "c" + it.of(), it.ts()))));
    TRAFFIC
        .orders()
        .forEach(it ->
            all.add(
                new Arrival("orders", it, new Order(it.id(), "c" + it.of(), it.ts(), it.cents()))));
    TRAFFIC
        .payments()
        .forEach(it ->
            all.add(
                new Arrival("payments", it, new Payment(it.id(), it.of(), it.ts(), it.cents()))));
    all.sort(Comparator.comparingLong(it -> it.line.arrival()));
    try (var test = TestPipeline.of(Checkouts::new)) {
      List.of("clicks", "orders", "payments")
          .forEach(it -> test.partitions(it, Traffic.PARTITIONS));
      for (int i = 0; i < all.size(); i++) {
        test.send(all.get(i).input, all.get(i).line.partition(), List.of(all.get(i).record));
        if (i % 50 == 0) {
          test.run();
        }
      }
      test.finish();
      Check.OUTPUTS.forEach(output -> OUTPUTS.put(output, test.lines(output)));
    }
  }

  private static List<String> faultsAfter(String output, Consumer<List<String>> damage) {
    Map<String, List<String>> damaged = new HashMap<>(OUTPUTS);
    damage.accept(damaged.compute(output, (_, lines) -> new ArrayList<>(lines)));
    return Check.of(TRAFFIC, damaged).faults();
  }

  @Test
  void everyLineIsRight() {
    assertThat(Check.of(TRAFFIC, OUTPUTS).faults()).isEmpty();
    assertThat(OUTPUTS.values()).noneMatch(List::isEmpty);
  }

  @ParameterizedTest
  @FieldSource("dev.reprise.examples.checkouts.check.Check#OUTPUTS")
  void theCheckNoticesLinesThatAreLostDoubledOrChanged(String output) {
    assertThat(faultsAfter(output, List::clear)).isNotEmpty();
    assertThat(faultsAfter(output, lines -> lines.add(lines.getFirst()))).isNotEmpty();
    assertThat(faultsAfter(output, lines -> lines.set(0, lines.getFirst().replace("}", "0}"))))
        .isNotEmpty();
  }
}
