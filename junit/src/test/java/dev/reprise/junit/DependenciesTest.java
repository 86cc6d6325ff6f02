package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DependenciesTest {
  @ParameterizedTest
  @ValueSource(strings = {"org/apache/kafka", "io/netty", "software/amazon"})
  void aKeptTestPullsInNoClient(String library) {
    assertThat(getClass().getClassLoader().getResource(library)).isNull();
  }
}
