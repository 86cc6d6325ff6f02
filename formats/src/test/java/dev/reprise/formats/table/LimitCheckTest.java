package dev.reprise.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.api.Message;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Formats;
import dev.reprise.formats.OutgoingValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitCheckTest {
  record Line(String item, @Nullable BigDecimal price, List<Integer> sizes) {}

  record Order(
      List<List<String>> notes,
      @JsonName("the \"shop\"") String shop,
      List<Line> lines,
      @Nullable Map<String, BigDecimal> taxes,
      @Nullable Instant paid,
      boolean gone) {}

  private static final Instant LAST = Instant.parse("2262-04-11T23:47:16Z");
  private static final List<ColumnLimit> LIMITS =
      List.of(
          ColumnLimit.characters(List.of("the \"shop\""), 3, "varchar(3)"),
          ColumnLimit.digits(List.of("lines", "element", "price"), 4, 2),
          ColumnLimit.digits(List.of("taxes", "value"), 4, 2),
          ColumnLimit.notNull(List.of("paid")),
          ColumnLimit.times(List.of("paid"), Instant.EPOCH, LAST));

  private static <T> @Nullable Throwable refusal(
      Format<? super T> format, Class<T> type, List<ColumnLimit> limits, T record) {
    var lines = new ByteWriter();
    lines.writeByte('\n');
    Formats.writer(format, type).write(record, lines);
    var check =
        new LimitCheck("out", Formats.rows(format, type), it -> it, LimitCheck.toStore(limits));
    return catchThrowable(() -> check.check(lines, 1));
  }

  @Test
  void itRefusesJustTheRowsThatAPlainModelDoes() {
    var random = new Random(1);
    var keyed = Format.<Order>rows().key("the \"shop\"").deletedIf(Order::gone);
    int refused = 0;
    for (int i = 0; i < 1_000; i++) {
      Order order = draw(random);
      boolean hasKey = i % 2 == 0;
      Throwable refusal =
          refusal(hasKey ? keyed : Format.<Order>rows(), Order.class, LIMITS, order);
      if (keyFits(order) && ((hasKey && order.gone) || restFits(order))) {
        assertThat(refusal).as("%s", order).isNull();
      } else {
        assertThat(refusal).as("%s", order).hasMessageContaining("can't hold");
        refused++;
      }
    }
    assertThat(refused).isBetween(200, 800);
  }

  @Test
  void aMessageIsMeasuredAsItIsPublished() throws IOException {
    record Readings(List<Double> growing, List<Boolean> shrinking) {}
    String stored = LimitCheck.toStore(List.of(ColumnLimit.messageBytes(700, "none", "its topic")));
    var check =
        new LimitCheck(
            "out",
            null,
            OutgoingValues.unregistered(Formats.describe(Format.avro(), Readings.class, "out")),
            stored);
    var writer = Formats.writer(Format.avro(), Readings.class);
    var lines = new ByteWriter();

    writer.write(new Readings(List.of(), Collections.nCopies(600, true)), lines);
    assertThat(lines.size()).isGreaterThan(700);
    check.check(lines, 0);

    lines.clear();
    writer.write(new Readings(Collections.nCopies(100, 0.0), List.of()), lines);
    assertThat(lines.size()).isLessThan(700);
    assertThat(catchThrowable(() -> check.check(lines, 0))).hasMessageContaining("of 804 bytes");
    assertThat(LimitCheck.atLevel(stored, 7)).as("for nodes of release 0.7.0").isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "snappy", "lz4"})
  void aMessageIsMeasuredAfterItsCompression(String compression) {
    var limit = ColumnLimit.messageBytes(1000, compression, "its topic");
    var check = new LimitCheck("out", null, it -> it, LimitCheck.toStore(List.of(limit)));
    var value = new byte[5000];
    check.check(Message.of(value));

    new Random(1).nextBytes(value);
    assertThat(catchThrowable(() -> check.check(Message.of(value))))
        .hasMessageContaining("can't hold a message");
  }

  @Test
  void lz4FindsRepeatsThatAreTooFarApartForSnappy() {
    var limit = ColumnLimit.messageBytes(700_000, "lz4", "its topic");
    var check = new LimitCheck("out", null, it -> it, LimitCheck.toStore(List.of(limit)));
    var part = new byte[18_000];
    new Random(1).nextBytes(part);
    var value = new byte[1_488_000];
    byte[] text = Base64.getEncoder().encode(part);
    for (int at = 0; at < value.length; at += text.length) {
      System.arraycopy(text, 0, value, at, text.length);
    }

    assertThat(catchThrowable(() -> check.check(Message.of(value)))).isNull();
  }

  private static boolean keyFits(Order order) {
    return !List.of("abcd", "\0", "\ud800").contains(order.shop);
  }

  private static boolean restFits(Order order) {
    return order.paid != null
        && !order.paid.isBefore(Instant.EPOCH)
        && !order.paid.isAfter(LAST)
        && Stream.concat(
                order.lines.stream().map(Line::price).filter(Objects::nonNull),
                order.taxes == null ? Stream.empty() : order.taxes.values().stream())
            .allMatch(it -> it.setScale(2, RoundingMode.HALF_UP).precision() <= 4);
  }

  private static Order draw(Random random) {
    return new Order(
        List.of(List.of(text(random), text(random)), List.of()),
        text(random),
        Stream.generate(() ->
                new Line(
                    text(random), random.nextInt(4) == 0 ? null : price(random), List.of(1, 2)))
            .limit(random.nextInt(3))
            .toList(),
        random.nextInt(5) == 0 ? Map.of("vat", price(random)) : null,
        usually(
            random,
            Instant.parse("2027-01-31T00:00:00Z"),
            null,
            Instant.EPOCH,
            Instant.EPOCH.minusNanos(1),
            LAST,
            LAST.plusNanos(1),
            Instant.MAX,
            Instant.MIN),
        random.nextBoolean());
  }

  private static String text(Random random) {
    return usually(random, "ab", "", "abcd", "é😀é", "\"],", "}\\", "\0", "\ud800", "abc  ");
  }

  private static BigDecimal price(Random random) {
    return new BigDecimal(
        usually(
            random, "1.5", "99.994", "99.995", "-99.995", "-99.99", "100", "1E+2", "1E+2000",
            "1E-30"));
  }

  /** The first, or now and then any. */
  @SafeVarargs
  private static <T> T usually(Random random, T... choices) {
    return choices[random.nextInt(3) == 0 ? random.nextInt(choices.length) : 0];
  }

  private static Order costing(String price) {
    return new Order(
        List.of(List.of("\"]")),
        "ab",
        List.of(new Line("a", null, List.of()), new Line("b", new BigDecimal(price), List.of(1))),
        null,
        Instant.parse("2027-01-31T00:00:00Z"),
        false);
  }

  @Test
  void aRefusalNamesTheColumnAndTheValue() {
    assertThat(refusal(Format.json(), Order.class, LIMITS, costing("100.5")))
        .hasMessage(
            "the output 'out' can't hold 100.5 in its column 'lines.element.price', which is"
                + " decimal(4,2)");
  }

  @Test
  void anOrdinaryRowPassesWithoutBeingDecoded() {
    var line = new ByteWriter();
    Formats.writer(Format.json(), Order.class).write(costing("-9.75"), line);
    var columns = StagedRows.schemaOf(Formats.rows(Format.json(), Order.class)).columns();
    assertThat(LimitScreen.of(columns, LIMITS).passes(Bytes.of(line))).isTrue();
  }

  @Test
  void aPartitionMustFitAFoldersNameWhetherItIsAColumnOrAHeader() {
    var limits = List.of(ColumnLimit.folderName("item"));
    for (Format<? super Line> format :
        List.<Format<? super Line>>of(
            Format.json(),
            Format.<Line>envelope(Format.json(), (line, to) -> to.header("item", line.item)))) {
      assertThat(refusal(format, Line.class, limits, new Line("/".repeat(83), null, List.of())))
          .isNull();
      assertThat(refusal(format, Line.class, limits, new Line("/".repeat(84), null, List.of())))
          .hasMessageContaining("a folder's name");
    }
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aShortDecimalWithAHugeExponentIsJudgedAtOnce() {
    var format = Format.<Line>rows().decimal("price", 4, 2);
    var limits = List.of(ColumnLimit.digits(List.of("price"), 4, 2));
    for (String price : List.of("1e-300000000", "-9e-300000000", "0e300000000", "1e300000000")) {
      var line = new Line("", new BigDecimal(price), List.of());
      Throwable refusal = refusal(format, Line.class, limits, line);
      if (price.equals("1e300000000")) {
        assertThat(refusal).hasMessageContaining("can't hold 1E+300000000");
      } else {
        assertThat(refusal).isNull();
      }
      assertThat(PartitionPath.of(List.of("price"), List.of(new BigDecimal(price)), "f"))
          .hasSizeLessThan(30);
    }
  }

  @Test
  void aSmallDecimalIsRoundedAsTheJdkDoes() {
    for (int digits = -999; digits < 1000; digits += 7) {
      for (int scale = -2; scale < 8; scale++) {
        var number = BigDecimal.valueOf(digits, scale);
        for (var mode : List.of(RoundingMode.HALF_UP, RoundingMode.FLOOR)) {
          assertThat(ColumnLimit.rescaled(number, 2, mode)).isEqualTo(number.setScale(2, mode));
        }
      }
    }
  }
}
