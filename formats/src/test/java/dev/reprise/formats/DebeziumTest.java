package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Debezium;
import dev.reprise.api.Format;
import dev.reprise.api.StoredAs;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DebeziumTest {
  public static final class Cents extends Debezium.Decimal {
    @Override
    protected int scale() {
      return 2;
    }
  }

  record Order(
      @StoredAs(Cents.class) BigDecimal price,
      @StoredAs(Debezium.VariableScaleDecimal.class) BigDecimal rate,
      @StoredAs(Debezium.Date.class) LocalDate day,
      @StoredAs(Debezium.MicroTime.class) LocalTime slot,
      @StoredAs(Debezium.MicroTimestamp.class) LocalDateTime placed,
      @StoredAs(Debezium.Timestamp.class) @Nullable LocalDateTime paid,
      @StoredAs(Debezium.Timestamp.class) @Nullable LocalDateTime sent) {}

  @Test
  void itsSpellingsAreReadAndWrittenBack() {
    String line =
        """
        {"price":"z8c=","rate":{"scale":1,"value":"Dw=="},"day":20849,"slot":1000001,\
        "placed":1801364400000002,"paid":1801364400003,"sent":null}\
        """;
    Order order =
        Formats.decoder(Format.json(), Order.class).decode(Bytes.of(line.getBytes(UTF_8)));
    var three = LocalDateTime.parse("2027-01-31T03:00");
    assertThat(order)
        .isEqualTo(
            new Order(
                new BigDecimal("-123.45"),
                new BigDecimal("1.5"),
                three.toLocalDate(),
                LocalTime.of(0, 0, 1, 1000),
                three.plusNanos(2000),
                three.plusNanos(3_000_000),
                null));
    var written = new ByteWriter();
    Formats.writer(Format.json(), Order.class).write(order, written);
    assertThat(written.toArray()).asString(UTF_8).isEqualTo(line + "\n");
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDecimalWithAHugeExponentIsRefusedAtOnce() {
    for (String number : List.of("1e300000000", "1e-300000000")) {
      assertThatThrownBy(() -> new Cents().toStored(new BigDecimal(number)))
          .isInstanceOf(ArithmeticException.class);
    }
  }
}
