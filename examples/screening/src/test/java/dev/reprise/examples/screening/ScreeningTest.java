package dev.reprise.examples.screening;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.reprise.examples.screening.Screening.Alert;
import dev.reprise.examples.screening.Screening.Charge;
import dev.reprise.examples.screening.Screening.Rule;
import dev.reprise.examples.screening.check.Charges;
import dev.reprise.examples.screening.check.Merchants;
import dev.reprise.examples.screening.check.Screened;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ScreeningTest {
  private static TestPipeline pipeline() {
    return TestPipeline.of(Screening::new).set("merchants", "unused");
  }

  @Test
  void flaggedChargesShareAnAlertHalfASecondAfterTheFirst() {
    try (var test = pipeline().answering("categories", "m1", "c1").failing("categories", "m2")) {
      test.send("rules", new Rule("c1", 1, 100)).run();
      test.send("charges", new Charge(1, "k", "m1", 101), new Charge(2, "k", "m1", 100));
      test.advanceClock(Duration.ofMillis(499)).send("charges", new Charge(3, "k", "m2", 1));
      assertEquals(List.of(), test.output("alerts", Alert.class));

      test.advanceClock(Duration.ofMillis(1));
      assertEquals(List.of(1L, 3L), test.output("alerts", Alert.class).getFirst().charges());

      test.send("charges", new Charge(4, "k", "m1", 500)).finish();
      assertEquals(List.of(4L), test.output("alerts", Alert.class).getLast().charges());
    }
  }

  @Test
  void theCheckPassesARunAndCatchesEachDamageToIt() {
    Charges traffic = Charges.draw(2000, 1);
    try (var test = pipeline()) {
      for (Charge charge : traffic.charges()) {
        String category = Merchants.category(charge.merchant());
        var _ =
            category == null
                ? test.failing("categories", charge.merchant())
                : test.answering("categories", charge.merchant(), category);
      }
      test.send("rules", 0, traffic.rules());
      for (int from = 0; from < 2000; from += 200) {
        test.send("charges", 0, traffic.charges().subList(from, from + 200));
        test.advanceClock(Duration.ofMillis(200));
      }
      List<String> verdicts = test.finish().lines("verdicts");
      List<String> alerts = test.lines("alerts");

      Screened.Result result = Screened.of(traffic, verdicts, alerts);
      assertEquals(List.of(), result.faults());
      assertTrue(result.timed() > 100, result.toString());

      List<UnaryOperator<String>> toVerdicts =
          List.of(
              line -> line.replace("\"flagged\":false", "\"flagged\":true"),
              line -> line.replace("\"nth\":2", "\"nth\":3"),
              line -> line.replace("\"c1\"", "\"c2\""),
              line -> line.replaceAll("\"rule\":[1-9]\\d*", "\"rule\":999"));
      for (var damage : toVerdicts) {
        assertFalse(Screened.of(traffic, first(verdicts, damage), alerts).faults().isEmpty());
      }
      var early =
          first(
              alerts,
              line -> line.replaceAll("\"at\":\\d+,\"last\":false", "\"at\":1,\"last\":false"));
      List<String> doubled = new ArrayList<>(alerts);
      doubled.add(alerts.getFirst());
      for (List<String> damaged : List.of(early, doubled, alerts.subList(1, alerts.size()))) {
        assertFalse(Screened.of(traffic, verdicts, damaged).faults().isEmpty());
      }
      assertFalse(Screened.of(traffic, verdicts.subList(1, 2000), alerts).faults().isEmpty());
    }
  }

  /** Changes the first line that the damage applies to. */
  private static List<String> first(List<String> lines, UnaryOperator<String> damage) {
    List<String> changed = new ArrayList<>(lines);
    for (int i = 0; i < lines.size() && changed.equals(lines); i++) {
      changed.set(i, damage.apply(lines.get(i)));
    }
    assertNotEquals(lines, changed);
    return changed;
  }
}
