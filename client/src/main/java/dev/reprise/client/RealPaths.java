package dev.reprise.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Resolves links, without waiting long for a mount that hangs, which a command may be leaving. */
final class RealPaths {
  interface Resolver {
    Path real(Path path) throws IOException;
  }

  private final Resolver resolver;
  private final Duration patience;

  /** Those whose threads have not returned, so that each is waited for only once. */
  private final Map<Path, CompletableFuture<Path>> underWay = new ConcurrentHashMap<>();

  RealPaths(Resolver resolver, Duration patience) {
    this.resolver = resolver;
    this.patience = patience;
  }

  /** With its links resolved, as far as it exists here. One that hangs stays as it is. */
  Path of(Path path) {
    var own = new CompletableFuture<Path>();
    CompletableFuture<Path> earlier = underWay.putIfAbsent(path, own);
    if (earlier != null) {
      return earlier.join();
    }
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          Path real = resolve(path);
          underWay.remove(path);
          own.complete(real);
        });
    return own.completeOnTimeout(path, patience.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private Path resolve(Path path) {
    try {
      return resolver.real(path);
    } catch (IOException _) {
      Path parent = path.getParent();
      return parent == null ? path : resolve(parent).resolve(path.getFileName());
    }
  }
}
