package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochDeliveryTest {
  @ParameterizedTest
  @CsvSource({
    "s3://b/out?endpoint=http://old, s3://b/out?endpoint=http://new, false",
    "s3://b/out?endpoint=http://old, s3://b/out, false",
    "s3://b/out?endpoint=http://old, s3://b/out?compression=zstd&endpoint=http://old, true",
    "kafka://k:9092/t, kafka://k:9092/t?prefix=other, true"
  })
  void aPlaceIncludesItsServerButNoOtherOption(String url, String other, boolean same) {
    assertThat(EpochDelivery.samePlace(url, other)).isEqualTo(same);
  }

  @Test
  void anyListThatSharesABrokerLeadsToTheSameTopic() {
    assertThat(EpochDelivery.samePlace("kafka://a:1,b:1/t", "kafka://b:1/t?prefix=x")).isTrue();
    assertThat(EpochDelivery.samePlace("kafka://a:1/t", "kafka://b:1/t")).isFalse();
    assertThat(EpochDelivery.samePlace("kafka://a:1/t", "kafka://a:1/u")).isFalse();
  }
}
