package dev.reprise.engine.graph;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParameterUseTest {
  private static void check(Set<String> given, String... asked) {
    new ParameterUse(given, Set.of(asked)).refuseMisspelt(given);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "maxage", "MAX_AGE", "max-age", "max.age", "maxAg", "maxAges", "maaxAge", "naxAge",
        "maxAeg", "mx_age"
      })
  void aSlipIsRefused(String key) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check(Set.of(key), "maxAge"))
        .withMessageContainingAll("'" + key + "'", "--set maxAge=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"minAge", "maxAgeMs", "max", "maxEga", ""})
  void anotherKeyMayBeReadLater(String key) {
    assertThatNoException().isThrownBy(() -> check(Set.of(key), "maxAge"));
  }

  @Test
  void likeKeysAreMeantIfBothAreGivenOrBothAreRead() {
    assertThatNoException().isThrownBy(() -> check(Set.of("url1", "url2"), "url1"));
    assertThatNoException().isThrownBy(() -> check(Set.of("url1"), "url1", "url2"));
  }
}
