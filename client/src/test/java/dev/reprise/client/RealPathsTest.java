package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class RealPathsTest {
  @Test
  void aPathThatHangsIsAskedForOnceAndTakenAsItIs() {
    var asked = new Semaphore(0);
    var mount = new CompletableFuture<Path>();
    var paths =
        new RealPaths(
            _ -> {
              asked.release();
              return mount.join();
            },
            Duration.ofMillis(10));
    Path hung = Path.of("/mount/out");

    assertThat(List.of(paths.of(hung), paths.of(hung))).containsOnly(hung);
    asked.acquireUninterruptibly();
    assertThat(asked.availablePermits()).isZero();
    mount.complete(hung);
  }
}
