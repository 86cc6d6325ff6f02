package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source.Status;
import dev.reprise.store.manifest.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstBacklogTest {
  private final FirstBacklog backlog = new FirstBacklog(true);

  @Test
  void aSourceThatOnlyWaitsIsNamedUntilItCatchesUp() {
    backlog.found(List.of(new Position(0, 0, 0, 0)));
    read(Status.WAITING, 0);
    read(Status.MORE, 9);
    read(Status.WAITING, 10);
    assertThat(backlog.holdUp(SECONDS.toNanos(19))).isNull();
    read(Status.WAITING, 20);
    assertThat(backlog.holdUp(SECONDS.toNanos(21))).contains("CAUGHT_UP", "awaited=false");
    read(Status.CAUGHT_UP, 22);
    assertThat(backlog.holdUp(SECONDS.toNanos(23))).isNull();
  }

  private void read(Status status, int second) {
    assertThat(backlog.read(0, status, () -> false, SECONDS.toNanos(second)))
        .isEqualTo(status == Status.CAUGHT_UP);
  }
}
