package dev.reprise.sql.runtime.functions;

import dev.reprise.api.Replayable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Java matches a repeated group, such as {@code (a|b)*}, by recursion. A match that overflows the
 * task's stack is made again on a far deeper one.
 */
@Replayable("a match gives the same result on either stack, and the task waits for it")
final class DeepStack {
  /** Only the part that a match uses takes memory. */
  private static final long BYTES = 512L << 20;

  private DeepStack() {}

  static <T extends @Nullable Object> T match(Pattern pattern, Supplier<T> matching) {
    try {
      return matching.get();
    } catch (StackOverflowError _) {
      try {
        return CompletableFuture.supplyAsync(
                matching, Thread.ofPlatform().daemon().stackSize(BYTES)::start)
            .join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof StackOverflowError
            ? new IllegalArgumentException(
                "the pattern '%s' repeats a group too often in one text; repeat a class of characters, such as [ab]*"
                    .formatted(pattern))
            : e;
      }
    }
  }
}
