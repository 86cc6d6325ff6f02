package dev.reprise.engine.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class InputUrlTest {
  @Test
  void takesItsOwnOptionsAndLeavesTheStores() {
    assertThat(InputUrl.parse("/a/what?/b")).isEqualTo(new InputUrl("/a/what?/b", 0, false));
    assertThat(InputUrl.parse("in?rate=5&follow=true")).isEqualTo(new InputUrl("in", 5, true));
    assertThat(InputUrl.parse("s3://b/p?rate=5&endpoint=http://h:1&follow=false"))
        .isEqualTo(new InputUrl("s3://b/p?endpoint=http://h:1", 5, false));
  }

  @Test
  void refusesABadValue() {
    assertThatThrownBy(() -> InputUrl.parse("in?rate=fast")).hasMessageContaining("rate takes");
  }
}
