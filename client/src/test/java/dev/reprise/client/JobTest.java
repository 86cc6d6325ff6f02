package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "a/b", "../private", "-x", "two words", "größe", "a\n"})
  void aNameThatIsUnsafeInAPathIsRefused(String name) {
    assertThatIllegalArgumentException().isThrownBy(() -> job(name, "/in"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://key:hunter2@bucket/in",
        "s3://key:hunter2/x@bucket/in",
        "s3://bucket/in?endpoint=https://key:hunter2@host",
        "s3://bucket/in?endpoint=https%3A%2F%2Fkey%3Ahunter2%40host",
        "s3://bucket/in?rate=1&secretKey=hunter2",
        "s3://bucket/in?X-Amz-Signature=hunter2",
        "iceberg://db.t?header.Authorization=Bearer%20hunter2",
        "iceberg://db.t?header.Proxy-Authorization=Basic hunter2",
        "iceberg://db.t?header.Cookie=session%3Dhunter2",
        "iceberg://db.t?credential=${secret:id}:hunter2",
        "kafka://host:9092/t?basic.auth.user.info=${secret:user}:hunter2",
        "own://host/t?pwd=hunter2",
        "kafka://host:9092/t?sasl.username=me&sasl.password=hunter2",
        "kafka://host:9092/t?ssl.keystore.key=hunter2",
        "kafka://host:9092/t?sasl.password=true-hunter2",
        "kafka://host:9092/t?sasl.oauthbearer.client.credentials.client.secret=hunter2",
        "kafka://host:9092/t?sasl.jaas.config=M required username=\"${secret:u}\""
            + " password=\"hunter2\";",
        "kafka://host:9092/t?sasl.jaas.config=M%20required%20password%3D%22hunter2%22;"
      })
  void credentialsAreRefusedAndNotRepeated(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> job("p", url))
        .withMessageContaining("input 'in' holds credentials")
        .withMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/in?rate=5",
        "file:/in",
        "kafka://a:1/t?sasl.oauthbearer.client.credentials.client.id=eta",
        "kafka://a:1/t?sasl.jaas.config=K required useKeyTab=true storeKey=true keyTab=\"/k\";",
        "kafka://a:1/t?sasl.jaas.config=S required tokenauth=\"true\";",
        "s3://bucket/me@home/keys?endpoint=http://host:9000",
        "kafka://a:1,b:2/keys?ssl.keystore.location=/etc/k.p12&ssl.keystore.password=${secret:key}",
        "kafka://a:1/t?sasl.jaas.config=M required username=\"me\" password=\"${secret:password}\";"
      })
  void anAbsoluteUrlIsLeftAlone(String url) {
    assertThat(job("parcel-eta_v1.2", url).inputs()).containsEntry("in", url);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://db/shop",
        "my_queue://a",
        "kafka:/host:9092/topic",
        "s3:bucket/out"
      })
  void whatIsNearlyAUrlIsNotTakenForAFolder(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> job("p", url))
        .withMessageContainingAll("input 'in'", "./");
    assertThat(job("p", "./" + url).inputs().get("in")).startsWith("/");
  }

  @Test
  void aRelativePathMeansTheSameOnEveryNode() {
    assertThat(job("p", "./data/in?follow=true").inputs())
        .containsEntry("in", Path.of("").toAbsolutePath() + "/data/in?follow=true");
  }

  private static Job job(String name, String input) {
    return new Job(
        name,
        Path.of("p.jar"),
        Map.of(),
        Map.of("in", input),
        Map.of(),
        1,
        Duration.ofSeconds(1),
        null);
  }

  @ParameterizedTest
  @CsvSource({
    "db, jdbc:postgresql://db/orders?user=me&password=hunter2",
    "db, jdbc:sqlserver://db;user=me;password=hunter2",
    "url, https://me:hunter2@host/ratings",
    "db.password, hunter2",
    "db.pwd, hunter2",
    "db, host=db password=hunter2",
    "url, https://${secret:user}:hunter2@host/ratings",
    "url, iceberg://db.t?header.Authorization=Bearer%20hunter2",
    "url, iceberg://db.t?credential=${secret:id}:hunter2",
    "ratingsApiKey, hunter2"
  })
  void aCredentialInAParameterIsRefusedButASecretsNameIsNot(String name, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Urls.refuseCredentials(Map.of(name, value)))
        .withMessageContaining("'" + name + "' holds a credential")
        .withMessageNotContaining("hunter2");
    Urls.refuseCredentials(Map.of(name, value.replace("hunter2", "${secret:db}")));
  }

  @ParameterizedTest
  @CsvSource({"token, ETH", "key, parcel", "url, http://host:80/to/me@home", "secret-days, 5"})
  void otherParametersAreLeftAlone(String name, String value) {
    assertThatNoException().isThrownBy(() -> Urls.refuseCredentials(Map.of(name, value)));
  }
}
