package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node waits for before it says that it has stopped. */
class StoppingTest {
  /** Opens {@code held://PATH} as the directory, but holds its uploads up, and then fails them. */
  public static final class HeldStores implements Stores.Provider {
    static final CountDownLatch BEGUN = new CountDownLatch(1);
    static final CountDownLatch RELEASED = new CountDownLatch(1);

    @Override
    public String scheme() {
      return "held";
    }

    @Override
    public Store open(String url) {
      return held(Stores.open(url.substring("held://".length())));
    }

    private static Store held(Store store) {
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                if (Thread.currentThread().getName().startsWith("upload-")) {
                  BEGUN.countDown();
                  RELEASED.await();
                  throw new IOException("the store is away");
                }
                try {
                  Object result = method.invoke(store, arguments);
                  return result instanceof Store view ? held(view) : result;
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
    }
  }

  @Test
  void aDrainWaitsForAsLongAsLogsGoOnLanding() {
    var over = new CompletableFuture<Void>();
    var left = new ArrayDeque<>(List.of(0.9, 0.6, 0.3));

    assertThatCode(() ->
            Node.awaitDrain(
                over,
                Duration.ZERO,
                () -> {
                  if (left.size() == 1) {
                    over.complete(null);
                  }
                  return left.remove();
                }))
        .doesNotThrowAnyException();
    assertThat(left).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, Double.POSITIVE_INFINITY})
  void aDrainGivesUpIfNoLogLandsOrTasksStay(double left) {
    assertThatThrownBy(() -> Node.awaitDrain(new CompletableFuture<>(), Duration.ZERO, () -> left))
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void itWaitsForAnUploadThatIsUnderWayButNotForEver(@TempDir Path dir) throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.nodes.removeFirst().close();
      Node node =
          Node.start(Node.Options.local("held://" + cluster.store.url(), dir.resolve("held")));
      cluster.nodes.add(node);
      eventually(() -> TestCluster.liveNodes(cluster.client) == 1);
      cluster.client.submit(cluster.job("words", cluster.jar(Counting.class), 1, 100_000, 500));
      HeldStores.BEGUN.await();

      long begun = System.nanoTime();
      node.close();

      assertThat(Duration.ofNanos(System.nanoTime() - begun))
          .isGreaterThanOrEqualTo(StopLimits.USUAL.work());
    } finally {
      HeldStores.RELEASED.countDown();
    }
  }
}
