package dev.reprise.data.codec;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SortKeysTest {
  record Mixed(BigDecimal price, @Nullable String name, List<Long> path, boolean last) {}

  record Unordered(long id, Set<String> tags) {}

  private final Random random = new Random(1);

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> List<T> few(Supplier<T> element) {
    return Stream.generate(element).limit(random.nextInt(4)).toList();
  }

  private long whole() {
    return oneOf(random.nextLong(), Long.MIN_VALUE, Long.MAX_VALUE) >> random.nextInt(64);
  }

  private double real() {
    return oneOf(
        Double.longBitsToDouble(random.nextLong()),
        (double) whole(),
        oneOf(0d, -0d, Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
  }

  private String text() {
    return String.join(
        "", few(() -> oneOf("\0", "\1", "a", "é", "\uD83D", "\uDE00", "😀", "\uFFFF")));
  }

  private BigDecimal decimal() {
    return BigDecimal.valueOf(oneOf(0L, 1L, -1L, 100L, -10L, whole()), random.nextInt(-3, 4))
        .multiply(BigDecimal.valueOf(oneOf(1L, 1L, whole()), oneOf(0, 0, 0, 300, -70_000)));
  }

  private ZonedDateTime time() {
    return Instant.ofEpochSecond(oneOf(0L, 3600L, whole() >> 20), oneOf(0, 1, 999_999_999))
        .atZone(ZoneId.of(oneOf("Z", "+01:00", "Europe/Paris", "America/Lima")));
  }

  private <T extends Comparable<? super T>> void sorts(Class<T> type, Supplier<T> maker) {
    sorts(type, maker, naturalOrder());
  }

  private <T> void sorts(Class<T> type, Supplier<T> maker, Comparator<T> order) {
    List<T> values = Stream.generate(maker).limit(400).toList();
    List<byte[]> ranks = values.stream().map(value -> rank(type, value)).toList();
    for (int i = 0; i < values.size(); i++) {
      for (int j = 0; j < i; j++) {
        List<T> pair = List.of(values.get(i), values.get(j));
        // A rank that was the start of another would have no byte here.
        int at = Arrays.mismatch(ranks.get(i), ranks.get(j));
        assertEquals(
            Integer.signum(order.compare(pair.getFirst(), pair.getLast())),
            at < 0 ? 0 : Integer.signum(Byte.compareUnsigned(ranks.get(i)[at], ranks.get(j)[at])),
            pair::toString);
      }
    }
  }

  /** Also checks that the value comes back exactly. */
  private static <T> byte[] rank(Class<T> type, T value) {
    var avro = new ByteWriter();
    Codecs.of(type).write(value, avro);
    SortKeys keys = SortKeys.of(Codecs.of(type).schema());
    var key = new ByteWriter();
    int length = keys.encode(new ByteReader(avro.toArray()), key);
    var again = new ByteWriter();
    keys.decode(new ByteReader(key.toArray()), again);
    assertArrayEquals(avro.toArray(), again.toArray(), value::toString);
    return Arrays.copyOf(key.array(), length);
  }

  @Test
  void numbersKeepTheirOrder() {
    sorts(Long.class, this::whole);
    sorts(Integer.class, () -> random.nextInt(-300, 300));
    sorts(Character.class, () -> (char) whole());
    sorts(Double.class, this::real);
    sorts(Float.class, () -> (float) real());
    sorts(BigDecimal.class, this::decimal);
    sorts(BigInteger.class, () -> decimal().unscaledValue());
    sorts(UUID.class, () -> new UUID(oneOf(0L, whole()), whole()));
  }

  @Test
  void stringsAndBytesKeepTheirOrder() {
    sorts(String.class, this::text);
    sorts(
        byte[].class,
        () -> HexFormat.of().parseHex(String.join("", few(() -> oneOf("00", "01", "02", "ff")))),
        Arrays::compareUnsigned);
  }

  @Test
  void timesKeepTheirOrder() {
    sorts(Instant.class, () -> time().toInstant());
    sorts(Duration.class, () -> Duration.ofNanos(whole()));
    sorts(LocalDate.class, () -> time().toLocalDate());
    sorts(LocalTime.class, () -> time().toLocalTime());
    sorts(LocalDateTime.class, () -> time().toLocalDateTime());
    sorts(OffsetDateTime.class, () -> time().toOffsetDateTime());
    sorts(ZonedDateTime.class, this::time);
    sorts(Year.class, () -> Year.from(time()));
    sorts(YearMonth.class, () -> YearMonth.from(time()));
    sorts(MonthDay.class, () -> MonthDay.from(time()));
    sorts(DayOfWeek.class, () -> time().getDayOfWeek());
  }

  @Test
  void recordsSortByEachComponentInTurn() {
    sorts(
        Mixed.class,
        () ->
            new Mixed(
                new BigDecimal(oneOf("1", "1.00", "-2.5")),
                oneOf(null, "", text()),
                few(() -> oneOf(0L, whole())),
                random.nextBoolean()),
        comparing(Mixed::price)
            .thenComparing(Mixed::name, nullsFirst(naturalOrder()))
            .thenComparing(it -> it.path.toArray(Long[]::new), Arrays::compare)
            .thenComparing(Mixed::last));
  }

  @Test
  void storedBytesNeverChange() {
    assertThat(rank(Mixed.class, new Mixed(new BigDecimal("-2.50"), "a", List.of(-300L), true)))
        .asHexString()
        .isEqualTo("7E7EFCF9FF" + "016200" + "0106FED400" + "01");
  }

  @Test
  void namesThePartThatHasNoOrder() {
    assertThatThrownBy(() -> SortKeys.of(Codecs.of(Unordered.class).schema()))
        .hasMessageContaining("Unordered.tags can't be sorted");
  }
}
