package dev.reprise.sql.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Format;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a user's accumulator as its JSON. Operators need a total's old value after it has changed,
 * and the user's methods change an accumulator in place.
 */
public record UserTotals<A>(Format.Custom<A> json, Callable<A> empty) {
  /** One of the user's methods. */
  @FunctionalInterface
  public interface Use<A, R> {
    R on(A accumulator) throws Exception;
  }

  /** Applies a method to the accumulator that is stored, or to a new one if none is. */
  public <R> R read(@Nullable String stored, Use<A, R> method) {
    try {
      return method.on(
          stored == null ? empty.call() : requireNonNull(json.decode(stored.getBytes(UTF_8))));
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  /** {@code change} returns the accumulator that it has changed. */
  public String changed(@Nullable String stored, Use<A, A> change) {
    return read(stored, accumulator -> new String(json.encode(change.on(accumulator)), UTF_8));
  }
}
