package dev.reprise.incident.keep;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Scratch;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A test with pseudonyms, which still tells the bug from the fix. */
record Disguised(Shrinker.Shrunk test, Pseudonymiser by) {
  /** Replaces the named fields' values, and each doubtful one that the test can do without. */
  static Disguised of(Shrinker shrinker, Shrinker.Shrunk plain, Pseudonymiser pseudonymiser)
      throws IOException, CannotVerify {
    List<List<JsonNode>> doubtful = pseudonymiser.values().doubtful();
    return new Disguised(confirm(shrinker, plain, pseudonymiser), pseudonymiser)
        .alsoHiding(doubtful, shrinker, plain);
  }

  private Disguised alsoHiding(
      List<List<JsonNode>> places, Shrinker shrinker, Shrinker.Shrunk plain) throws IOException {
    if (places.isEmpty()) {
      return this;
    }
    Pseudonymiser more = by.and(places.stream().flatMap(List::stream).toList());
    try {
      return new Disguised(confirm(shrinker, plain, more), more);
    } catch (CannotVerify | IllegalArgumentException _) {
      // The bug depends on one, or it is an enum or a time, or lies where it can't be replaced.
      int half = places.size() / 2;
      return half == 0
          ? this
          : alsoHiding(places.subList(0, half), shrinker, plain)
              .alsoHiding(places.subList(half, places.size()), shrinker, plain);
    }
  }

  /** A bug may depend on the very values that are replaced, so the test is confirmed again. */
  private static Shrinker.Shrunk confirm(
      Shrinker shrinker, Shrinker.Shrunk plain, Pseudonymiser pseudonymiser)
      throws IOException, CannotVerify {
    Scratch scratch = shrinker.scratch();
    SecondStep second = plain.second();

    SecondStep hidden =
        second == null
            ? null
            : SecondStep.of(pseudonymiser.apply(second.file(), null), shrinker.fixed(), scratch);
    Shrinker.Shrunk shrunk =
        shrinker.tells(pseudonymiser.apply(plain.file(), shrinker.buggy()), hidden);
    if (shrunk == null
        || (second != null && hidden != null && !second.hasTheShapeOf(hidden))
        || (shrunk.byState() && !plain.byState())
        || !shrunk.causes().containsAll(plain.causes())
        || !type(shrunk.before().thrown()).equals(type(plain.before().thrown()))) {
      throw new CannotVerify(
          "with pseudonyms for %s the test no longer tells the bug from the fix, so the bug depends on those values; name fewer fields"
              .formatted(String.join(", ", pseudonymiser.fields())));
    }
    pseudonymiser.check(shrunk.after().lines(shrunk.byState()));
    pseudonymiser.check(hidden == null ? List.of() : hidden.approved());
    return shrunk;
  }

  private static Optional<Class<?>> type(@Nullable Throwable thrown) {
    return Optional.ofNullable(thrown).map(Object::getClass);
  }
}
