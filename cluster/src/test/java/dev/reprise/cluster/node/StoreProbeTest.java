package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StoreProbeTest {
  private long nanos;
  private long sent;
  private long deletionsQueueNanos;

  @Test
  void aLinkThatLogsHaveFoundNarrowIsMeasuredWithoutFillingIt() throws IOException {
    long leftOutMillis = over(200_000, 10).write(true);

    assertThat(sent).isLessThan(64 << 10);
    assertThat(leftOutMillis).isBetween(5_000L, 5_500L);
  }

  @Test
  void soIsOneWhoseQueueHoldsTheDeletionUp() throws IOException {
    deletionsQueueNanos = 1_000_000_000;

    assertThat(over(200_000, 10).write(true)).isPositive();
    assertThat(sent).isLessThan(64 << 10);
  }

  @Test
  void aDistantStoreIsNotTakenForANarrowLink() throws IOException {
    assertThat(over(100_000_000, 400).write(true)).isZero();
    assertThat(sent).isGreaterThanOrEqualTo(StoreProbe.BYTES);
  }

  @Test
  void itFailsWhicheverOfSeveralServersIsOutOfReach() throws IOException {
    for (int cut : new int[] {0, 1, 2}) {
      var isCut = new AtomicBoolean();
      var servers =
          new ShardedStore(
              "servers",
              3,
              place -> {
                var server = new MemoryStore();
                return (Store)
                    Proxy.newProxyInstance(
                        Store.class.getClassLoader(),
                        new Class<?>[] {Store.class},
                        (_, method, arguments) -> {
                          if (place == cut && isCut.get()) {
                            throw new IOException("no route");
                          }
                          try {
                            return method.invoke(server, arguments);
                          } catch (InvocationTargetException e) {
                            throw e.getCause();
                          }
                        });
              });
      var probe = new StoreProbe(servers, () -> nanos);
      assertThat(probe.write(false)).isZero();
      isCut.set(true);
      assertThatThrownBy(() -> probe.write(false)).hasMessageContaining("no route");
    }
  }

  private StoreProbe over(long bytesASecond, long millisACall) {
    var link =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, _, arguments) -> {
                  long bytes =
                      arguments.length > 1 ? Checked.length((ByteBuffer[]) arguments[1]) : 0;
                  sent += bytes;
                  nanos += bytes == 0 ? deletionsQueueNanos : 0;
                  nanos += millisACall * 1_000_000 + bytes * 1_000_000_000 / bytesASecond;
                  return null;
                });
    return new StoreProbe(link, () -> nanos);
  }
}
