package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values that nothing in a bundle shows to be those of a named field. */
class DoubtfulValuesTest {
  /** Remembers who opened each account. The fixes are another {@code limit} or {@code least}. */
  public static final class Openers extends Bank {
    public enum Tier {
      BASIC
    }

    public record Action(String account, String email, long card, String region, int amount) {}

    public record Opener(String email, String shouted, long card, String region, Tier tier) {}

    @Override
    public void define(Pipeline pipeline) {
      long limit = Long.parseLong(pipeline.parameter("limit", "500"));
      long least = Long.parseLong(pipeline.parameter("least", "0"));
      Flow<Action> actions = pipeline.read("in", Action.class).deadLettersTo("large").untimed();
      List.of("running", "turnover").forEach(actions.filter(it -> it.amount() < least)::writeTo);
      actions
          .keyBy(Action::account)
          .process(
              "pay",
              Opener.class,
              Boolean.class,
              (it, state, out) -> {
                String shouted = it.email().toUpperCase(Locale.ROOT);
                Opener first =
                    state.set(
                        state.orElse(
                            new Opener(it.email(), shouted, it.card(), it.region(), Tier.BASIC)));
                out.emit(it.amount() > limit && first.region().hashCode() == NORTH);
              })
          .writeTo("posted");
    }
  }

  /** The hash of "north". The jar has this whole class, which must spell none of the values. */
  private static final int NORTH = 105007365;

  @TempDir Path dir;
  @TempDir Path project;

  private Keeper.Kept keep(String operator, Map<String, String> fix, String... hidden)
      throws Exception {
    try (var run = new Recording(dir, 1, Openers.class).start(1, Set.of("in", "pay"))) {
      run.feedLine(
              """
              {"account":"u1","email":"ada@old.example","card":4000111122223333,"region":"north","amount":0}\
              """)
          .commit();
      run.feedLine(
          """
          {"account":"u1","email":"bob@new.example","card":4000555566667777,"region":"south","amount":500,\
          "shares":{"grace":1,"linus":2}}\
          """);
      Path task = run.commit().stop().fetch(new Selection.Task(operator, 2, 2, 0));
      return Keeper.keep(
          task, null, project, new Keeper.Options(null, List.of(hidden), null, fix), Progress.NONE);
    }
  }

  private static String all(Keeper.Kept kept) throws Exception {
    var text = new StringBuilder(Files.readString(Path.of(kept.files().get(2))));
    Listing.show(Path.of(kept.files().get(1)), null, text::append);
    return text.toString();
  }

  @Test
  void olderAndDerivedValuesInAStateAreReplacedUnlessTheBugNeedsThem() throws Exception {
    Keeper.Kept kept = keep("pay", Map.of("limit", "499"), "email", "card");

    assertThat(all(kept))
        .contains("\"u1", "\"south", "\"BASIC")
        .doesNotContainIgnoringCase("ada@old", "bob@new", ":4000111122223333");
    assertThat(kept.todo().getFirst()).contains("\"north\"").doesNotContainIgnoringCase("ada@");
    String shown = all(kept);
    KnownBug.breaks(() -> assertThat(shown).doesNotContain("\"north"));
  }

  @Test
  void aNumberOfAnotherShapeThanTheNamedValuesStays() throws Exception {
    assertThat(all(keep("pay", Map.of("limit", "499"), "email"))).contains(":4000111122223333");
  }

  @Test
  void theKeysOfAMapThatNoClassDeclaresAreReplaced() throws Exception {
    assertThat(all(keep("in", Map.of("least", "501"), "shares")))
        .contains("shares")
        .doesNotContain("\"grace", "\"linus");
  }
}
