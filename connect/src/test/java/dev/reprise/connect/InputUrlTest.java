package dev.reprise.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputUrlTest {
  @Test
  void aLapsedWaiverIsNotInherited() {
    assertThat(new FolderInputRules().inherited("in?lost=a&follow=true", false))
        .isEqualTo("in?follow=true");
    assertThat(new FolderInputRules().inherited("in?lost=a", true)).isEqualTo("in?lost=a");
  }

  @Test
  void takesItsOwnOptionsAndLeavesTheStores() {
    assertThat(FolderUrl.parse("/a/what?/b")).isEqualTo(new FolderUrl("/a/what?/b", false));
    assertThat(FolderUrl.parse("in?rate=5&follow=true")).isEqualTo(new FolderUrl("in", true));
    String s3 = "s3://b/p?rate=5&endpoint=http://h:1&follow=false";
    assertThat(FolderUrl.parse(s3)).isEqualTo(new FolderUrl("s3://b/p?endpoint=http://h:1", false));
    assertThat(InputUrl.parse(s3).rate()).isEqualTo(5);
    assertThat(InputUrl.parse("k://t?idle=90s&a=b"))
        .isEqualTo(
            new InputUrl(
                "k://t?a=b", 0, Duration.ofSeconds(90), new InputOrder(List.of(), null, null)));
    assertThat(InputUrl.parse("in?idle=never"))
        .isEqualTo(new InputUrl("in", 0, null, new InputOrder(List.of(), null, null)));
  }

  @Test
  void refusesABadValue() {
    assertThatThrownBy(() -> InputUrl.parse("in?rate=fast")).hasMessageContaining("rate takes");
  }

  @Test
  void anEarlierLevelRefusesAwaited() {
    for (String value : List.of("true", "false")) {
      InputOrder order = InputUrl.parse("in?awaited=" + value).order();

      order.checkKnownAt(7);
      assertThatThrownBy(() -> order.checkKnownAt(6)).hasMessageContaining("level --raise 7");
    }
    InputUrl.parse("in?after=table").order().checkKnownAt(6);
  }
}
