package dev.reprise.formats.skeleton;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes lines of a shape as some service might. Its habits are drawn once, and its values anew.
 */
final class RandomProducer {
  private static final List<String> ODD =
      List.of("\\n", "\\\"", "\\\\", "\\u00e9", "\\uD83D", "é", "€", "😀", "{", "\\/", ",", ":");

  private final Random random;
  private final String colon;
  private final String comma;
  private final String padding;
  private final Supplier<String> line;

  RandomProducer(Shape shape, long seed) {
    random = new Random(seed);
    colon = pick(":", ":", ": ", " :\t");
    comma = pick(",", ",", ", ", " , ");
    padding = pick("", "", "", " ");
    String end = pick("", "", "\r");
    Supplier<String> value = of(shape, 0);
    line = () -> value.get() + end;
  }

  String next() {
    return line.get();
  }

  @SafeVarargs
  private <T> T pick(T... all) {
    return all[random.nextInt(all.length)];
  }

  private Supplier<String> of(Shape shape, int depth) {
    return switch (shape.kind()) {
      case BOOLEAN -> () -> pick("true", "false");
      case BYTE, SHORT -> () -> Integer.toString(random.nextInt(-128, 128));
      case INT -> whole(31);
      case LONG -> whole(63);
      case FLOAT, DOUBLE, DECIMAL -> decimal();
      case CHAR -> () -> quote(pick("a", "é", "\\t"));
      case STRING -> string();
      case BYTES -> () -> quote(pick("", "AAEC", "/w=="));
      case INSTANT -> time();
      case DURATION -> () -> quote("PT" + random.nextInt(99) + "S");
      case UUID -> uuid();
      case ENUM -> () -> quote(shape.member(random.nextInt(shape.memberCount())).jsonName());
      case NULLABLE ->
          sometimes(() -> "null", depth > 4 ? 1 : pick(0.0, 0.3), () -> of(shape.element(), depth));
      case LIST, SET -> array(of(shape.element(), depth + 1));
      case MAP -> map(shape, depth);
      case RECORD -> object(shape, new ArrayList<>(), depth);
      case SEALED -> sealed(shape, depth);
      default -> throw new IllegalArgumentException("no producer of " + shape);
    };
  }

  private Supplier<String> sometimes(
      Supplier<String> rare, double odds, Supplier<Supplier<String>> usual) {
    Supplier<String> other = odds == 1 ? rare : usual.get();
    return () -> (random.nextDouble() < odds ? rare : other).get();
  }

  private Supplier<String> whole(int bits) {
    long[] counter = {random.nextLong(1L << (bits - 2))};
    return switch (random.nextInt(5)) {
      case 0 -> () -> Long.toString(counter[0] += random.nextInt(-20, 100));
      case 1 -> () -> Integer.toString(random.nextInt(10));
      case 2 -> () -> Long.toString(random.nextLong() >> random.nextInt(63 - bits, 64));
      case 3 -> () -> Long.toString(random.nextLong() >>> random.nextInt(64 - bits, 64));
      default -> () -> pick("0", "7", "-0", "1.0", "2e3", "120");
    };
  }

  private Supplier<String> decimal() {
    return switch (random.nextInt(4)) {
      case 0 -> () -> random.nextInt(500) + "." + random.nextInt(10) + random.nextInt(10);
      case 1 -> () -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-5, 9)));
      case 2 -> () -> random.nextInt(-99, 99) + "." + (random.nextLong() >>> random.nextInt(1, 64));
      default -> () -> pick("0", "-0", "-0.0", "0.000", "12", "9007199254740993", "0.05", "1E2");
    };
  }

  private Supplier<String> time() {
    var format =
        DateTimeFormatter.ofPattern(
            "uuuu-MM-dd"
                + pick("'T'", "'T'", " ")
                + "HH:mm:ss"
                + pick("", ".SSS", ".SSSSSSSSS", ".S")
                + pick("XXX", "xxx"),
            Locale.ROOT);
    long spread = pick(60L, 30_000_000_000L);
    return () ->
        quote(
            Instant.ofEpochSecond(
                    1_800_000_000 + random.nextLong(-spread, spread), random.nextInt(1_000_000_000))
                .atOffset(ZoneOffset.ofTotalSeconds(pick(0, 0, 3600, -12_600)))
                .format(format));
  }

  private Supplier<String> uuid() {
    boolean upper = random.nextInt(4) == 0;
    return () -> {
      String id = new UUID(random.nextLong(), random.nextLong()).toString();
      return quote(upper ? id.toUpperCase(Locale.ROOT) : id);
    };
  }

  private Supplier<String> string() {
    List<String> few = Stream.generate(this::text).limit(pick(1, 5, 300)).toList();
    String start = pick("", "user-", "Łódź-", "a\\tb");
    return switch (random.nextInt(10)) {
      case 0 -> time();
      case 1 -> uuid();
      case 2 -> () -> quote(start + random.nextInt(100, 1000) + "GB");
      case 3 ->
          () -> quote(start + random.nextLong(1L << 62, Long.MAX_VALUE) + "/" + random.nextInt(10));
      case 4 -> () -> quote(start + (random.nextInt() >> random.nextInt(32)));
      case 5 -> () -> quote(start + HexFormat.of().toHexDigits(random.nextLong(), 13) + "-01");
      case 6 -> () -> quote(start + text());
      default -> () -> quote(few.get(random.nextInt(few.size())));
    };
  }

  private String text() {
    var text = new StringBuilder();
    boolean plain = random.nextBoolean();
    for (int i = random.nextInt(pick(4, 20, 90)); i > 0; i--) {
      boolean usual = plain || random.nextInt(6) > 0;
      text.append(
          usual
              ? Character.toString(random.nextInt('a', 'z'))
              : ODD.get(random.nextInt(ODD.size())));
    }
    return text.toString();
  }

  private Supplier<String> array(Supplier<String> element) {
    return () -> join("[", Stream.generate(element).limit(random.nextInt(4)), "]");
  }

  private Supplier<String> map(Shape map, int depth) {
    if (map.key().kind() == Kind.RECORD) {
      return () -> "[]";
    }
    Supplier<String> value = of(map.element(), depth + 1);
    int keys = pick(3, 1_000_000);
    return () ->
        join(
            "{",
            random
                .ints(3, 0, keys)
                .distinct()
                .mapToObj(key -> quote("" + key) + colon + value.get()),
            "}");
  }

  private Supplier<String> sealed(Shape shape, int depth) {
    List<Supplier<String>> cases = new ArrayList<>();
    for (Shape.Member option : shape.members()) {
      List<Supplier<String>> fields = new ArrayList<>();
      fields.add(field("@type", () -> quote(option.jsonName())));
      if (option.shape().kind() == Kind.ENUM) {
        fields.add(field("value", of(option.shape(), depth)));
      }
      if (depth < 2 || !option.shape().isRecursive() || option.shape().kind() == Kind.ENUM) {
        cases.add(object(option.shape(), fields, depth));
      }
    }
    return () -> cases.get(random.nextInt(cases.size())).get();
  }

  private Supplier<String> object(Shape shape, List<Supplier<String>> fields, int depth) {
    for (Shape.Member field :
        shape.kind() == Kind.RECORD ? shape.members() : List.<Shape.Member>of()) {
      String name = field.jsonName();
      if (!field.jsonNameIsChosen()) {
        name = pick(name, name, name, field.name(), name.toUpperCase(Locale.ROOT));
      }
      Supplier<String> written = field(name, of(field.shape(), depth + 1));
      boolean optional = field.shape().kind() == Kind.NULLABLE && random.nextBoolean();
      fields.add(optional ? sometimes(() -> "", 0.3, () -> written) : written);
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      fields.add(field("other" + i, unknown(depth)));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(fields, random);
    }
    boolean shuffles =
        (depth == 0 ? fields.size() < 12 : depth == 1 && fields.size() < 6)
            && random.nextInt(4) == 0;
    return () -> {
      if (shuffles) {
        Collections.shuffle(fields, random);
      }
      return join("{", fields.stream().map(Supplier::get).filter(it -> !it.isEmpty()), "}");
    };
  }

  private Supplier<String> unknown(int depth) {
    return switch (random.nextInt(depth < 3 ? 6 : 3)) {
      case 0 -> whole(63);
      case 1 -> decimal();
      case 2 -> string();
      case 3 -> sometimes(string(), 0.5, () -> array(unknown(depth + 1)));
      case 4 -> () -> pick("null", "true", "{}", "[[]]");
      default -> {
        Supplier<String> inner = field("inner", unknown(depth + 1));
        yield () -> join("{", Stream.of(inner.get()), "}");
      }
    };
  }

  private Supplier<String> field(String name, Supplier<String> value) {
    return () -> quote(name) + colon + value.get();
  }

  private String join(String opening, Stream<String> members, String closing) {
    return members.collect(Collectors.joining(comma, opening + padding, padding + closing));
  }

  private static String quote(String text) {
    return '"' + text + '"';
  }
}
