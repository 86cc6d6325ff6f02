package dev.reprise.sql.runtime;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.sql.runtime.functions.StringFunctions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SortKeyTest {
  private final Random random = new Random(1);

  @Test
  void wholeNumbersKeepTheirOrder() {
    check(
        () -> random.nextLong() >> random.nextInt(64),
        Long::compare,
        SortKey::ascending,
        SortKey::descending);
  }

  @Test
  void doublesKeepTheirOrder() {
    List<Double> edges = List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE);
    check(
        () ->
            random.nextBoolean() ? edges.get(random.nextInt(edges.size())) : random.nextGaussian(),
        Double::compare,
        SortKey::ascending,
        SortKey::descending);
  }

  @Test
  void decimalsGoByValueWhateverTheirScale() {
    check(
        () -> BigDecimal.valueOf(random.nextInt(240) - 120, random.nextInt(5) - 2),
        BigDecimal::compareTo,
        SortKey::ascending,
        SortKey::descending);
  }

  @Test
  void textGoesByCodePoints() {
    List<String> letters = List.of("\0", "\1", "a", "\uFFFD", "😀", "😁");
    check(
        () ->
            random
                .ints(random.nextInt(4), 0, letters.size())
                .mapToObj(letters::get)
                .collect(joining()),
        StringFunctions::compare,
        SortKey::ascending,
        SortKey::descending);
  }

  /** A second value follows each, which must decide only if the first ones are equal. */
  private <V> void check(
      Supplier<V> values,
      Comparator<V> order,
      BiFunction<SortKey, V, SortKey> ascending,
      BiFunction<SortKey, V, SortKey> descending) {
    for (int i = 0; i < 20_000; i++) {
      List<V> v = Stream.generate(values).limit(4).toList();
      int first = order.compare(v.get(0), v.get(1));
      int expected = Integer.signum(first != 0 ? first : order.compare(v.get(2), v.get(3)));
      Map.of(ascending, expected, descending, -expected)
          .forEach((add, sign) -> {
            byte[] a = add.apply(add.apply(new SortKey(), v.get(0)), v.get(2)).toBytes();
            byte[] b = add.apply(add.apply(new SortKey(), v.get(1)), v.get(3)).toBytes();
            assertThat(Integer.signum(Arrays.compareUnsigned(a, b))).as("%s", v).isEqualTo(sign);
          });
    }
  }
}
