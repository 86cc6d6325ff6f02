package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.net.Credential;
import dev.reprise.protocol.net.Secret;
import dev.reprise.protocol.net.Visitor;
import dev.reprise.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatekeeperTest {
  @Test
  void theAccessLogKeepsTheLast400DaysThatHaveLinesHoweverOldThoseAre() throws Exception {
    var store = new MemoryStore();
    var _ = Secret.readOrCreate(store);
    for (int week = 1; week <= 402; week++) {
      long millis = Duration.ofDays(7L * week).toMillis();
      AccessLog.append(store, new AccessLog.Line(millis, "ann", "", "", "", "week " + week, true));
    }
    var gatekeeper = new Gatekeeper(store, new Keyring(store), Runnable::run);

    var _ =
        gatekeeper.admit(
            new Visitor(new Member("client", "", 0, 0), Credential.NO_TOKEN, ""),
            List.of(Need.ofAdministrator("drain")));

    assertThat(AccessLog.since(store, 0))
        .extracting(AccessLog.Line::action)
        .hasSize(400)
        .startsWith("week 4")
        .endsWith("drain");
  }
}
