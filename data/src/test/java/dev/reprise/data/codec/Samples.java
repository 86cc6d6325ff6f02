package dev.reprise.data.codec;

import dev.reprise.api.JsonName;
import dev.reprise.data.bytes.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Seeded values of a record that has every supported type. */
public final class Samples {
  public enum Colour {
    RED,
    @JsonName("pale green")
    GREEN,
    A_VERY_LONG_NAME_FOR_BLUE {}
  }

  public sealed interface Tree {}

  public sealed interface Tip extends Tree {}

  public record Fork(Tree left, @Nullable Tree right) implements Tree {}

  public record Leaf(int size, String label) implements Tip {}

  @JsonName("bud")
  public record Bud() implements Tip {}

  public enum Stump implements Tree {
    OLD,
    NEW
  }

  public record Simple(
      boolean flag,
      byte tiny,
      short small,
      char letter,
      int anInt,
      long aLong,
      float aFloat,
      double aDouble,
      String text,
      Long boxed,
      Colour colour,
      @JsonName("größe") int size) {}

  @SuppressWarnings("ArrayRecordComponent")
  public record Everything(
      Simple simple,
      byte[] bytes,
      Instant instant,
      Duration duration,
      UUID id,
      BigDecimal price,
      @Nullable String note,
      Optional<Leaf> leaf,
      Tree tree,
      List<@Nullable Integer> list,
      Set<String> set,
      Map<String, List<Long>> byName,
      Map<Integer, Colour> byNumber,
      Map<Leaf, Optional<Tree>> byLeaf,
      String last) {}

  private final Random random;

  public Samples(long seed) {
    random = new Random(seed);
  }

  public static <T> byte[] encode(Class<T> type, T value) {
    var out = new ByteWriter(0);
    Codecs.of(type).write(value, out);
    return out.toArray();
  }

  public Everything everything() {
    byte[] bytes = new byte[random.nextInt(20)];
    random.nextBytes(bytes);
    return new Everything(
        simple(),
        bytes,
        pick(
            pick(Instant.MIN, Instant.MAX),
            Instant.ofEpochSecond(random.nextInt(), random.nextInt()),
            Instant.ofEpochMilli(random.nextLong(-(1L << 48), 1L << 48)),
            Instant.ofEpochSecond(random.nextInt(), 1000L * random.nextInt(3))),
        Duration.ofSeconds(number() / 2, random.nextInt(1_000_000_000)),
        new UUID(random.nextLong(), random.nextLong()),
        new BigDecimal(
            BigInteger.valueOf(pick(number(), (long) random.nextInt(-300, 300))).pow(pick(1, 3)),
            pick(random.nextInt(8), random.nextInt(-30, 70))),
        pick(null, text()),
        Optional.ofNullable(pick(null, leaf())),
        tree(),
        list(() -> pick(null, (int) number())),
        new HashSet<>(list(this::text)),
        map(this::text, () -> list(this::number)),
        map(() -> (int) number(), () -> pick(Colour.values())),
        map(this::leaf, () -> Optional.ofNullable(pick(null, tree()))),
        text());
  }

  public Simple simple() {
    return new Simple(
        random.nextBoolean(),
        (byte) number(),
        (short) number(),
        (char) random.nextInt(0xD800),
        (int) number(),
        number(),
        pick(Float.NaN, -0f, Float.intBitsToFloat(random.nextInt()), random.nextFloat()),
        pick(Double.NEGATIVE_INFINITY, Double.longBitsToDouble(random.nextLong()), 1e3, 0.1),
        text(),
        number(),
        pick(Colour.values()),
        random.nextInt(12));
  }

  public long number() {
    long nearPower = (long) Math.pow(10, random.nextInt(19)) - random.nextInt(2);
    long any = random.nextLong() >> random.nextInt(64);
    return pick(any, any, any, nearPower, -nearPower, pick(Long.MIN_VALUE, Long.MAX_VALUE));
  }

  public String text() {
    int[] odd = "\"\\/\n\t\0\u001f\u007f:,{}é€😀".codePoints().toArray();
    boolean plain = random.nextBoolean();
    var text = new StringBuilder();
    for (int i = random.nextInt(pick(4, 20, 20, 90)); i > 0; i--) {
      boolean usual = plain || random.nextInt(6) > 0;
      text.appendCodePoint(usual ? random.nextInt('a', 'z') : odd[random.nextInt(odd.length)]);
    }
    return text.toString();
  }

  private Leaf leaf() {
    return new Leaf((int) number(), text());
  }

  private Tree tree() {
    return random.nextInt(3) == 0
        ? new Fork(tree(), random.nextBoolean() ? null : tree())
        : pick(leaf(), new Bud(), pick(Stump.values()));
  }

  private <T> List<T> list(Supplier<T> element) {
    var list = new ArrayList<T>();
    for (int i = random.nextInt(random.nextInt(30) == 0 ? 80 : 4); i > 0; i--) {
      list.add(element.get());
    }
    return list;
  }

  private <K, V> Map<K, V> map(Supplier<K> key, Supplier<V> value) {
    var map = new HashMap<K, V>();
    list(key).forEach(each -> map.put(each, value.get()));
    return map;
  }

  @SafeVarargs
  public final <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }
}
