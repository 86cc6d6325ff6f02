package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ServerCheckTest {
  private static Store server(String url, Callable<byte[]> read) {
    InvocationHandler handler =
        (_, method, _) -> method.getName().equals("url") ? url : read.call();
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private static List<String> troubles(Duration patience, Store... servers) {
    List<String> said = new CopyOnWriteArrayList<>();
    new ServerCheck(new ShardedStore("all", servers.length, it -> servers[it]), patience, said::add)
        .close();
    return said;
  }

  @Test
  void aServerThatRefusesIsNamedAndHealthyOnesAreNot() {
    Store refusing =
        server(
            "b",
            () -> {
              throw new Unavailable("slow down", new IllegalStateException());
            });

    assertThat(troubles(Duration.ofDays(1), new MemoryStore(), refusing, new MemoryStore()))
        .containsExactly("The store's server b fails: slow down");
  }

  @Test
  void aServerThatHangsIsNamedWithoutWaitingForIt() {
    var answer = new CompletableFuture<byte[]>();
    try {
      assertThat(troubles(Duration.ZERO, new MemoryStore(), server("b", answer::join)))
          .containsExactly("The store's server b is slow, or does not answer.");
    } finally {
      answer.complete(new byte[0]);
    }
  }
}
