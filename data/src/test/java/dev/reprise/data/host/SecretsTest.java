package dev.reprise.data.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @Test
  void aReferenceIsReadAtEachUseAndEveryValueStaysHidden(@TempDir Path folder) throws IOException {
    System.setProperty("reprise.secrets", folder.toString());
    try {
      Files.writeString(folder.resolve("pw"), "first$1\n");
      assertThat(Secrets.resolve("a=${secret:pw}&b=${other}")).isEqualTo("a=first$1&b=${other}");
      Files.writeString(folder.resolve("pw"), "first$1 and more");
      assertThat(Secrets.resolve("${secret:pw}")).isEqualTo("first$1 and more");

      assertThat(Secrets.redact("first$1 and more, first$1")).isEqualTo("[secret], [secret]");
      assertThatThrownBy(() -> Secrets.resolve("${secret:no-such}"))
          .hasMessageContaining("REPRISE_SECRET_NO_SUCH");
      assertThatThrownBy(() -> Secrets.resolve("${secret:../pw}"))
          .hasMessageContaining("can't name a secret");
    } finally {
      System.clearProperty("reprise.secrets");
    }
  }
}
