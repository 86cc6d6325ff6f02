package dev.reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @Test
  void aSecretIsHiddenHoweverALibrarySpellsOrCutsIt(@TempDir Path folder) throws IOException {
    System.setProperty("reprise.secrets", folder.toString());
    try {
      Files.writeString(folder.resolve("short"), "p@ss w/rd");
      Files.writeString(
          folder.resolve("long"), "Zq7Xk2Vw9Jp4Ty6B\"mR3+c8Ld5Ns1Hf0=\nsecond-line-of-it");
      String brief = Secrets.get("short");
      String key = Secrets.get("long");

      assertThat(Secrets.redact("GET /?k=" + URLEncoder.encode(key, UTF_8) + "&q=York: 500"))
          .isEqualTo("GET /?k=[secret]&q=York: 500");
      assertThat(Secrets.redact("a=p%40ss+w%2Frd, b=p%40ss%20w%2frd, c=p@ss%20w/rd"))
          .isEqualTo("a=[secret], b=[secret], c=[secret]");
      assertThat(Secrets.redact("bad key 'Zq7Xk2Vw9Jp4Ty...', bad line 'second-line-of-it'"))
          .isEqualTo("bad key '[secret]...', bad line '[secret]'");
      for (String user : List.of("a:", "ab:", "abc:")) {
        String basic = Base64.getEncoder().encodeToString((user + brief).getBytes(UTF_8));
        assertThat(Secrets.redact("Basic " + basic)).matches("Basic .{2,6}\\[secret].{0,4}");
      }
      assertThat(Secrets.redact("the second line of a p@th"))
          .isEqualTo("the second line of a p@th");
    } finally {
      System.clearProperty("reprise.secrets");
    }
  }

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
