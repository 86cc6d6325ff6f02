package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UrlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3:/data/store?region=a",
        "s3:data",
        "s3//data",
        "s3;//data",
        " s3://data",
        "://data"
      })
  void aMistypedUrlIsNoStore(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Stores.open(url))
        .withMessageContaining("start it with ./");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "./s3:/data", "/mnt/s3:/data", "s3/data", "12:30"})
  void aPathStaysOne(String path) {
    assertThat(Url.isPath(path, "it")).isTrue();
  }

  @Test
  void aPlaceMayListServers() {
    assertThat(Url.parse("kafka://a:1,b:2/t?x=http://c?d"))
        .isEqualTo(new Url("kafka", "a:1,b:2/t", "x=http://c?d"));
  }
}
