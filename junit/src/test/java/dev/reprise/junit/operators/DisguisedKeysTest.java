package dev.reprise.junit.operators;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.junit.TestPipeline;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A key's function may change its record although each lambda in its class only reads. */
class DisguisedKeysTest {
  static final class Visit {
    long asked;

    String countedPage() {
      asked++;
      return "home";
    }
  }

  interface Counting extends Function<Visit, String> {
    String page(Visit visit);

    @Override
    default String apply(Visit visit) {
      visit.asked++;
      return page(visit);
    }
  }

  private static final class Getters {
    @SuppressWarnings("UnnecessaryLambda") // The class must have a lambda of this type.
    static Function<Visit, String> harmless() {
      return _ -> "home";
    }

    /** Makes a getter as a library does that finds one by its name. */
    @SuppressWarnings("unchecked")
    static Function<Visit, String> named(String name) throws Throwable {
      var lookup = MethodHandles.lookup();
      var getter = lookup.findVirtual(Visit.class, name, methodType(String.class));
      var erased = getter.type().erase();
      return (Function<Visit, String>)
          LambdaMetafactory.metafactory(
                  lookup, "apply", methodType(Function.class), erased, getter, getter.type())
              .getTarget()
              .invoke();
    }
  }

  private static void define(Pipeline pipeline, Function<Visit, String> key) {
    Flow<Visit> visits =
        pipeline.read("in", Long.class).untimed().map(Visit.class, _ -> new Visit());
    visits
        .keyBy(key)
        .process("op", Long.class, Long.class, (it, _, out) -> out.emit(it.asked))
        .writeTo("own");
    visits.map(Long.class, it -> it.asked).writeTo("sibling");
  }

  private static List<String> siblingOf(Function<Visit, String> key) {
    try (var test = TestPipeline.of(() -> pipeline -> define(pipeline, key))) {
      test.send("in", 1L);
      test.finish();
      return test.lines("sibling");
    }
  }

  @Test
  void aSiblingSeesNothingOfWhatADefaultMethodDid() {
    Counting key = _ -> "home";

    assertThat(siblingOf(key)).containsExactly("0");
  }

  @Test
  void aSiblingSeesNothingOfWhatALambdaMadeAtRunTimeDid() throws Throwable {
    assertThat(siblingOf(Getters.harmless())).containsExactly("0");
    assertThat(siblingOf(Getters.named("countedPage"))).containsExactly("0");
  }
}
