package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.Rig.items;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forks, redirects and restores that lead back to a topic which the pipeline has written to. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OneTopicIT {
  @TempDir static Path dir;
  private static Rig rig;

  @BeforeAll
  static void start() throws Exception {
    rig = new Rig(dir);
  }

  @AfterAll
  static void stop() throws IOException {
    rig.close();
  }

  private static void run(Object... command) throws Exception {
    rig.cluster.cli().run(command).orThrow();
  }

  private static void copyOneRecord(String name) throws Exception {
    rig.topics(name, 1);
    rig.send(name, 0, 0, 1);
    rig.submit(name, "copy", "", "");
    rig.awaitOutput(name, 1);
  }

  @Test
  void aForkKnowsItsParentsTopicUnderAnotherNameOfTheBroker() throws Exception {
    copyOneRecord("parent");
    String alias = rig.broker.url("parent-out").replace("127.0.0.1", "localhost");

    assertThatThrownBy(() -> run("fork", "parent", "child", "--out", "out=" + alias))
        .hasMessageContaining("would get again what parent writes there");
    rig.kafka.create("child-out", 1);
    run("fork", "parent", "child", "--out", "out=" + rig.broker.url("child-out"));
  }

  @Test
  void aNewPrefixIsOnlyForEpochsThatTheOldOneCannotHaveBegun() throws Exception {
    copyOneRecord("prefixed");
    String out = "out=" + rig.broker.url("prefixed-out") + "?prefix=other";

    assertThatThrownBy(() -> run("upgrade", "prefixed", "--out", out, "--redirect", "out"))
        .hasMessageContaining("Leave out --redirect");
    run("upgrade", "prefixed", "--out", out);
    rig.send("prefixed", 0, 1, 2);
    assertThat(rig.awaitOutput("prefixed", 2)).isEqualTo(items(0, 2));
    run("upgrade", "prefixed", "--out", out + "s", "--redirect", "out", "--republish");
  }

  @Test
  void epochsThatWereRedirectedKeepTheirPrefixThroughAPlainUpgrade() throws Exception {
    copyOneRecord("waiting");
    String out = "out=" + rig.broker.url("waiting-out");
    limitMessages("waiting-out", 100);
    rig.send("waiting", 0, 1, 2);
    rig.awaitProblem("waiting", "can't publish");
    rig.cluster
        .cli()
        .run("upgrade", "waiting", "--out", out + "?prefix=reprise", "--redirect", "out");
    assertThatThrownBy(() -> run("upgrade", "waiting", "--out", out + "?prefix=other"))
        .hasMessageContaining("under another prefix");
  }

  @Test
  void aMessageThatIsTooLargeFailsBeforeItsEpochCommits() throws Exception {
    rig.topics("large", 1);
    limitMessages("large-out", 1000);
    sendWithKeyOf(300);
    rig.submit("large", "envelopes", "", "");
    rig.awaitOutput("large", 1);

    sendWithKeyOf(500);
    rig.awaitProblem("large", "can't hold a message of");

    limitMessages("large-out", 2000);
    run("upgrade", "large");
    assertThat(rig.awaitOutput("large", 2)).hasSize(2);
    rig.client.stop("large");
  }

  private static void sendWithKeyOf(int bytes) throws Exception {
    var record = new ProducerRecord<>("large-in", "k".repeat(bytes), items(0, 1).getFirst());
    record.headers().add("trace", new byte[] {'t'});
    rig.producer.send(record).get();
  }

  private static void limitMessages(String name, int bytes) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    var limit =
        new AlterConfigOp(
            new ConfigEntry("max.message.bytes", "" + bytes), AlterConfigOp.OpType.SET);
    rig.kafka.admin().incrementalAlterConfigs(Map.of(topic, List.of(limit))).all().get();
    rig.kafka.awaitMetadata();
  }

  /** It comes last, since it replaces the store under the rig's client. */
  @Test
  @Order(Integer.MAX_VALUE)
  void noIdComesTwiceHoweverOftenABackupIsRestored() throws Exception {
    copyOneRecord("restored");
    Path backup = dir.resolve("backup");
    run("stop", "restored");
    run("backup", backup);
    run("resume", "restored");
    rig.send("restored", 0, 1, 2);
    rig.awaitOutput("restored", 2);

    for (int records = 3; records <= 4; records++) {
      rig.cluster.killNodes();
      Store store = rig.cluster.store();
      for (Store.Listed object : store.list("", "")) {
        store.delete(object.name());
      }
      run("restore", "--from", backup);
      rig.restartNode();
      run("restore", "restored", "--republish");
      run("resume", "restored");
      assertThat(rig.awaitOutput("restored", records)).hasSize(records);
    }

    assertThat(rig.kafka.records("restored-out"))
        .as("each history has attempts of its own")
        .map(it -> Kafka.id(it).replaceFirst(".*\\.(a\\d+)\\..*", "$1"))
        .doesNotHaveDuplicates();
  }
}
