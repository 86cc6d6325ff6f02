package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.json.ScalarText;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times, numbers and booleans read alike in any spelling that can mean only one value. */
class SpellingsTest {
  record Stamp(Instant at) {}

  record Numbers(long id, int count, double ratio, BigDecimal amount, boolean paid) {}

  record Calendar(
      LocalDate date,
      LocalTime time,
      LocalDateTime local,
      OffsetDateTime offset,
      ZonedDateTime zoned,
      OffsetTime offsetTime,
      Year year,
      YearMonth month,
      MonthDay day,
      Period period,
      ZoneId zone,
      ZoneOffset zoneOffset,
      BigInteger big,
      Map<LocalDate, Integer> byDate) {}

  private static <T> T read(Format<Object> format, Class<T> type, String text, boolean oldRules) {
    return Formats.decoder(format, type, oldRules ? 0 : Rule.CURRENT)
        .decode(Bytes.of(text.getBytes(UTF_8)));
  }

  private static <T> T json(Class<T> type, String text) {
    return read(Format.json(), type, text.replace('\'', '"'), false);
  }

  private static <T> String written(LineWriter<T> writer, T value) {
    var out = new ByteWriter();
    writer.write(value, out);
    return new String(out.toArray(), UTF_8).strip();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-01T12:00:00+0200",
        "2027-01-01T10:00:00.000+0000",
        "2027-01-01 10:00:00+00",
        "2027-01-01 10:00:00 UTC",
        "2027-01-01T10:00Z",
        "2027-01-01 04:30:00 -0530",
        "2027-01-01t10:00:00z",
        "2027-01-01T10:00:00,000Z",
        "2027-01-01T11:00+01:00[Europe/Paris]",
        "Fri, 1 Jan 2027 10:00:00 GMT"
      })
  void anInstantHasManySpellings(String text) {
    var expected = new Stamp(Instant.parse("2027-01-01T10:00:00Z"));
    assertThat(json(Stamp.class, "{'at':'" + text + "'}")).isEqualTo(expected);
    assertThat(read(Format.csv(), Stamp.class, '"' + text + '"', false)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-01T10:00:00",
        "2027-01-01",
        "01/02/2027 10:00Z",
        "2027-01-01 10:00:00 CST",
        "2027-02-30 10:00+00",
        ""
      })
  void aTimeThatNeedsAGuessIsRefused(String text) {
    assertThatThrownBy(() -> json(Stamp.class, "{'at':'" + text + "'}"))
        .isInstanceOf(BadLine.class)
        .hasMessageContaining("field at: expected a time");
  }

  @Test
  void numbersAndBooleansHaveOtherSpellings() {
    var expected = new Numbers(Long.MIN_VALUE, 7, 0.5, new BigDecimal("12.50"), true);
    String line =
        "{'id':'-9223372036854775808','count':'7','ratio':'5e-1','amount':'12.50','paid':%s}";
    for (String paid : List.of("1", "'true'", "'TRUE'", "'Y'", "'1'")) {
      assertThat(json(Numbers.class, line.formatted(paid))).isEqualTo(expected);
    }
    assertThat(json(Numbers.class, line.formatted("0")).paid()).isFalse();
    assertThat(read(Format.csv(), Numbers.class, "-9223372036854775808,+7,.5,+012.50,yes", false))
        .isEqualTo(expected);
    assertThat(read(Format.csv(), Numbers.class, "1,1,-inf,-.50,f", false))
        .isEqualTo(new Numbers(1, 1, Double.NEGATIVE_INFINITY, new BigDecimal("-0.50"), false));
    assertThatThrownBy(() -> read(Format.csv(), Numbers.class, "1,1,1,\"1,234.50\",f", false))
        .hasMessage("field amount: expected a number such as -1234.5, but found \"1,234.50\"");
    for (String paid : List.of("2", "10", "1.5", "'maybe'", "''")) {
      assertThatThrownBy(() -> json(Numbers.class, line.formatted(paid)))
          .hasMessageContaining("field paid: expected true or false");
    }
    for (String count : List.of("'7 '", "'1,000'", "''", "'007'", "'7.5'", "'7e'", "'7")) {
      assertThatThrownBy(() -> json(Numbers.class, line.formatted("1").replace("'7'", count)))
          .hasMessageContaining("field count: expected a whole number");
    }
  }

  @Test
  void aSmallDecimalHasNoExponent() {
    var small = new Numbers(1, 1, 1, new BigDecimal("0.00000012"), true);
    for (Format<Object> format : List.of(Format.json(), Format.csv())) {
      LineWriter<Numbers> writer = Formats.writer(format, Numbers.class);
      assertThat(written(writer, small)).contains("0.00000012");
      assertThat(written(ScalarText.withOldRules(writer), small)).contains("1.2E-7");
    }
    var bytes = new ByteWriter();
    Codecs.of(Numbers.class).write(small, bytes);
    assertThat(
            ScalarText.printWithOldRules(() ->
                SchemaJson.print(
                    Codecs.of(Numbers.class).schema(), new ByteReader(bytes.toArray()))))
        .contains("1.2E-7");
  }

  @Test
  void oldCapturesRefuseWhatTheyDid() {
    for (String row : List.of("1,1,.5,1,true", "1,1,1,1,yes")) {
      assertThatThrownBy(() -> read(Format.csv(), Numbers.class, row, true))
          .isInstanceOf(BadLine.class);
    }
    assertThatThrownBy(() -> read(Format.json(), Numbers.class, "{\"id\":\"1\"}", true))
        .hasMessage("field id: expected a whole number, but found \"1\"");
    assertThatThrownBy(() -> read(Format.csv(), Stamp.class, "2027-01-01T10:00Z", true))
        .isInstanceOf(BadLine.class);
  }

  @Test
  void calendarTypesAndBigIntegersKeepTheirValues() {
    String line =
        """
        {'date':'2027-01-31','time':'03:00:00','local':'2027-01-31T03:00:00.25',\
        'offset':'2027-01-31T03:00:00+05:45','zoned':'2027-10-31T02:30:00+01:00[Europe/Paris]',\
        'offset_time':'03:00:00Z','year':'27','month':'12027-01','day':'--02-29','period':'P1Y2D',\
        'zone':'Asia/Tokyo','zone_offset':'-03:00','big':-123456789012345678901234567890,\
        'by_date':{'-999999999-01-01':1,'1969-12-31':2,'2027-01-01':3,'+999999999-12-31':4}}\
        """
            .replace('\'', '"');
    Calendar value = json(Calendar.class, line);

    assertThat(value.zoned().toInstant()).isEqualTo("2027-10-31T01:30:00Z");
    assertThat(written(JsonLines.writer(Calendar.class), value)).isEqualTo(line);
    var bytes = new ByteWriter();
    Codecs.of(Calendar.class).write(value, bytes);
    assertThat(Codecs.of(Calendar.class).read(new ByteReader(bytes.toArray()))).isEqualTo(value);
    assertThat(Formats.decoder(Format.avro(), Calendar.class).decode(Bytes.of(bytes)))
        .isEqualTo(value);
    String row = written(Formats.writer(Format.csv(), Calendar.class), value);
    assertThat(read(Format.csv(), Calendar.class, row, false)).isEqualTo(value);
  }

  @Test
  void avrosDatesAndTimesAreReadWhateverTheDefaultsAndNames() {
    record Row(LocalDate day, LocalTime time, LocalDateTime at) {}
    var decoder = Formats.decoder(Format.avro(), Row.class);
    String schema =
        """
        {'type':'record','name':'R','namespace':'my-db','fields':[
        {'name':'day','type':{'type':'int','logicalType':'date'},'default':null},
        {'name':'time','type':{'type':'long','logicalType':'time-micros'}},
        {'name':'at','type':{'type':'long','logicalType':'local-timestamp-millis'}}]}\
        """;
    decoder.context(Bytes.of(schema.replace('\'', '"').getBytes(UTF_8)));

    assertThat(decoder.decode(Bytes.of(new byte[] {2, 4, 6})))
        .isEqualTo(
            new Row(
                LocalDate.of(1970, 1, 2),
                LocalTime.ofNanoOfDay(2000),
                LocalDateTime.parse("1970-01-01T00:00:00.003")));
  }
}
