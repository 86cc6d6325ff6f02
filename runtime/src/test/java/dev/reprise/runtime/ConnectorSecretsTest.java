package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectorSecretsTest {
  private static volatile Map<String, String> given = Map.of();

  /** Notes its options, and refuses them. */
  public static final class Noting implements Connector {
    @Override
    public String scheme() {
      return "noting";
    }

    @Override
    public Source source(Address address) {
      given = address.options();
      if (given.containsKey("held")) {
        return new Held("no driver for " + given.get("held"));
      } else if (given.containsKey("broken")) {
        throw new IOError(new IOException("bad " + given.get("broken")));
      }
      throw new IllegalArgumentException("refused " + given.get("sasl.jaas.config"));
    }

    @Override
    public Sink sink(Address address) {
      throw new IllegalArgumentException("it is only an input");
    }
  }

  private record Held(String why) implements Source {
    @Override
    public Optional<String> holdUp() {
      return Optional.of(why);
    }

    @Override
    public boolean bounded() {
      return false;
    }

    @Override
    public List<Partition> plan() {
      return List.of();
    }

    @Override
    public Reader open(Partition partition, Cursor from) throws IOException {
      throw new IOException(why);
    }
  }

  @Test
  void neitherAHoldUpNorAnErrorQuotesASecret(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("pw"), "correct-horse");
    System.setProperty("reprise.secrets", folder.toString());
    var connectors = new Connectors("p", getClass().getClassLoader());
    try (Source source = connectors.source("in", "noting://a?held=${secret:pw}")) {
      assertThat(source.holdUp()).contains("no driver for [secret]");
      assertThatIOException()
          .isThrownBy(() -> connectors.source("in", "noting://a?broken=${secret:pw}"))
          .withMessage("java.io.IOError: java.io.IOException: bad [secret]")
          .withNoCause();
    } finally {
      System.clearProperty("reprise.secrets");
    }
  }

  @Test
  void aSecretBetweenTheQuotesOfAJaasLineStaysBetweenThem(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("pw"), "x\"y\\z");
    System.setProperty("reprise.secrets", folder.toString());
    try {
      String url =
          "noting://a?plain=\"${secret:pw}\"&sasl.jaas.config=M required p=\"${secret:pw}\";";
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new Connectors("p", getClass().getClassLoader()).source("in", url))
          .withMessage("refused M required p=\"[secret]\";");
    } finally {
      System.clearProperty("reprise.secrets");
    }
    assertThat(given)
        .containsEntry("plain", "\"x\"y\\z\"")
        .containsEntry("sasl.jaas.config", "M required p=\"x\\\"y\\\\z\";");
  }
}
