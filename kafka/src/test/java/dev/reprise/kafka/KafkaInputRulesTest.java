package dev.reprise.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaInputRulesTest {
  private static final KafkaInputRules RULES = new KafkaInputRules();
  private static final String WAS = "kafka://one:1/scans?start=latest";

  private static List<Source.Partition> topic(String note) {
    return List.of(new Source.Partition("scans-0", new Source.Cursor(0, note), 9));
  }

  private static void check(String url, String topicId) throws IOException {
    assertThat(RULES.identity(url)).as("it keeps its positions").isEqualTo(RULES.identity(WAS));
    RULES.checkChange("in", WAS, url, topic("id 3"), _ -> topic(topicId));
  }

  @Test
  void anotherStartIsRefusedButMayBeRepeatedOrLeftOut() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check("kafka://one:1/scans?rate=5&start=earliest", "id"))
        .withMessageContaining("start=earliest would have no effect");
    check(WAS + "&rate=5", "id");
    check("kafka://one:1/scans", "id");
  }

  @Test
  void anInputThatLeftOutItsGroupToSkipLossesMayTakeItBack() throws IOException {
    String own = "kafka://one:1/scans?start=group&group=g";
    String skipping = "kafka://one:1/scans?auto.offset.reset=earliest";
    RULES.checkChange("in", own, skipping, topic("id"), _ -> topic("id"));
    RULES.checkChange("in", skipping, own, topic("id"), _ -> topic("id"));
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            RULES.checkChange("in", "kafka://one:1/scans", own, topic("id"), _ -> topic("id")));
  }

  @Test
  void otherBrokersWillDoIfTheyHaveTheSameTopic() throws IOException {
    check("kafka://two:1,three:1/scans?start=latest", "id 4 at-most");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check("kafka://two:1/scans", "another"))
        .withMessageContaining("--drop in");
    assertThat(RULES.identity("kafka://one:1/other")).isNotEqualTo(RULES.identity(WAS));
  }

  @Test
  void aForkDoesNotInheritTheGroup() {
    String url = "kafka://k:1/t?group=billing&rate=5";
    assertThat(RULES.inherited(url, false)).isEqualTo(url);
    assertThat(RULES.inherited(url, true)).isEqualTo("kafka://k:1/t?rate=5");
  }
}
