package dev.reprise.store;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks each of a store's servers at once, to name those that refuse, or lag behind the first. */
public final class ServerCheck implements AutoCloseable {
  private final CompletableFuture<?> done;

  /** {@code trouble} gets a sentence for each such server, as soon as that is known. */
  public ServerCheck(Store store, Duration patience, Consumer<String> trouble) {
    List<Store> servers = store instanceof ShardedStore sharded ? sharded.servers() : List.of();
    var first = new CompletableFuture<Void>();
    done =
        CompletableFuture.allOf(
            servers.stream()
                .map(server -> ask(server, first, patience).thenAccept(it -> it.forEach(trouble)))
                .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<List<String>> ask(
      Store server, CompletableFuture<Void> first, Duration patience) {
    var verdict = new CompletableFuture<List<String>>();
    String named = "The store's server " + server.url();
    Thread.startVirtualThread(() -> {
      try {
        ShardedStore.pingServer(server);
        verdict.complete(List.of());
      } catch (IOException | RuntimeException e) {
        verdict.complete(List.of(named + " fails: " + e.getMessage()));
      }
      first.complete(null);
    });
    List<String> late = List.of(named + " is slow, or does not answer.");
    var _ =
        first.thenRun(
            () -> verdict.completeOnTimeout(late, patience.toMillis(), TimeUnit.MILLISECONDS));
    return verdict;
  }

  /** Waits until every server has been judged. */
  @Override
  public void close() {
    done.join();
  }
}
