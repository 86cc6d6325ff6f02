package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import dev.reprise.junit.generated.Price;
import dev.reprise.junit.generated.Shipment;
import dev.reprise.junit.generated.ShipmentStatus;
import dev.reprise.junit.generated.finer.Consignment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A class that Avro generated reads the input of a schema that has changed since. */
class GeneratedSchemasTest {
  private static final int RULES_OF_0_4_0 = 4;
  private static final String STATUS =
      "{'type':'enum','name':'ShipmentStatus','symbols':['HELD','SENT']}";
  private static final int HELD = 0;
  private static final int SENT = 1;

  record Change(List<Shipment> after) {}

  record Consigned(Optional<List<Consignment>> after) {}

  record Both(List<Shipment> after, List<dev.reprise.junit.generated.finer.Shipment> finer) {}

  record Prices(List<Price> after) {}

  record FinerPrices(List<dev.reprise.junit.generated.finer.Price> after) {}

  record Flagged(ShipmentStatus after) {}

  private static String schema(int scale) {
    String decimal =
        "{'type':'bytes','logicalType':'decimal','precision':20,'scale':" + scale + "}";
    return "{'type':'record','name':'Shipment','fields':[{'name':'price','type':%s},{'name':'fee','type':%s},{'name':'status','type':%s}]}"
        .formatted(decimal, decimal, STATUS);
  }

  private static String around(String type) {
    return "{'type':'record','name':'R','fields':[{'name':'after','type':" + type + "}]}";
  }

  private static ByteWriter shipment(BigDecimal amount, int status, ByteWriter out) {
    Scalars.write(Kind.BYTES, amount.unscaledValue().toByteArray(), out);
    Scalars.write(Kind.BYTES, amount.unscaledValue().toByteArray(), out);
    out.writeZigzag(status);
    return out;
  }

  private static <T> T read(Class<T> type, int rules, String schema, ByteWriter value) {
    var decoder = Formats.decoder(Format.avro(), type, rules);
    decoder.context(Bytes.of(schema.replace('\'', '"').getBytes(UTF_8)));
    return decoder.decode(Bytes.of(value));
  }

  private static Shipment read(BigDecimal amount, int status, int rules) {
    return read(
        Shipment.class, rules, schema(amount.scale()), shipment(amount, status, new ByteWriter()));
  }

  private static List<BigDecimal> amounts(Shipment shipment) {
    byte[] fee = new byte[shipment.getFee().remaining()];
    shipment.getFee().duplicate().get(fee);
    return List.of(
        new BigDecimal(new BigInteger(shipment.getPrice().bytes()), 2),
        new BigDecimal(new BigInteger(fee), 2));
  }

  @Test
  void aDecimalOfAnyScaleKeepsItsValueOrStopsThePipeline() {
    var random = new Random(1);
    for (int i = 0; i < 400; i++) {
      long digits = random.nextLong(-30, 30) * (long) Math.pow(10, random.nextInt(13));
      var amount = BigDecimal.valueOf(digits, random.nextInt(7));
      boolean fits =
          amount.stripTrailingZeros().scale() <= 2
              && amount.abs().compareTo(new BigDecimal("1e8")) < 0;
      if (fits) {
        assertThat(amounts(read(amount, SENT, Rule.CURRENT))).containsOnly(amount.setScale(2));
      } else {
        assertThatIllegalArgumentException()
            .as("%s", amount)
            .isThrownBy(() -> read(amount, SENT, Rule.CURRENT))
            .withMessageContaining("field price");
      }
    }
  }

  @Test
  void anUnknownSymbolBecomesTheEnumsDefault() {
    assertThat(read(BigDecimal.ONE, HELD, Rule.CURRENT).getStatus())
        .isEqualTo(ShipmentStatus.default$);
    var held = new ByteWriter();
    held.writeZigzag(HELD);
    assertThat(read(Flagged.class, Rule.CURRENT, around(STATUS), held).after())
        .isEqualTo(ShipmentStatus.default$);
  }

  @Test
  void aGeneratedClassInsideARecordKeepsItsSchema() {
    var value = new ByteWriter();
    value.writeZigzag(1);
    shipment(new BigDecimal("12.5000"), HELD, value).writeZigzag(0);
    String schema = around("{'type':'array','items':" + schema(4) + "}");
    Shipment read = read(Change.class, Rule.CURRENT, schema, value).after().getFirst();
    assertThat(amounts(read)).containsOnly(new BigDecimal("12.50"));
    assertThat(read.getStatus()).isEqualTo(ShipmentStatus.default$);
  }

  @Test
  void capturesOfEarlierReleasesAreReadAsTheyWere() {
    assertThat(amounts(read(new BigDecimal("12.5000"), SENT, RULES_OF_0_4_0)))
        .containsOnly(new BigDecimal("1250.00"));
    assertThatThrownBy(() -> read(BigDecimal.ONE, HELD, RULES_OF_0_4_0))
        .hasMessageContaining("has no constant HELD");
  }

  private static <S> PipelineDefinition keeping(Class<S> type, S value) {
    return pipeline ->
        pipeline
            .read("in", String.class)
            .untimed()
            .keyBy(it -> it)
            .process("last", type, String.class, (_, state, _) -> state.set(value))
            .writeTo("out");
  }

  @Test
  void anUpgradeCannotChangeTheScaleOfStoredDigits() {
    Shipment kept = read(BigDecimal.ONE, SENT, Rule.CURRENT);
    var finer = new dev.reprise.junit.generated.finer.Shipment();
    try (var test = TestPipeline.of(() -> keeping(Shipment.class, kept))) {
      test.send("in", "a").upgrade(() -> keeping(Shipment.class, kept));
      assertThatIllegalArgumentException()
          .isThrownBy(() ->
              test.upgrade(() -> keeping(dev.reprise.junit.generated.finer.Shipment.class, finer)))
          .withMessageContaining("Shipment.fee was stored with a scale of 2");
    }
  }

  @Test
  void aGeneratedFixedKeepsItsScaleOutsideItsRecord() {
    String decimal = "{'type':'bytes','logicalType':'decimal','precision':20,'scale':4}";
    var value = new ByteWriter();
    value.writeZigzag(1);
    Scalars.write(Kind.BYTES, BigInteger.valueOf(125_000).toByteArray(), value);
    value.writeZigzag(0);
    String schema = around("{'type':'array','items':" + decimal + "}");
    Price price = read(Prices.class, Rule.CURRENT, schema, value).after().getFirst();
    assertThat(new BigInteger(price.bytes())).isEqualTo(1250);
  }

  private static <A, B> void upgrade(Class<A> was, A stored, Class<B> is, B next) {
    try (var test = TestPipeline.of(() -> keeping(was, stored))) {
      test.send("in", "a").upgrade(() -> keeping(is, next));
    }
  }

  @Test
  void renamingAClassDoesNotHideAChangeOfScale() {
    Shipment kept = read(BigDecimal.ONE, SENT, Rule.CURRENT);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(Shipment.class, kept, Consignment.class, new Consignment()))
        .withMessageContaining("Consignment.fee was stored with a scale of 2");
    var next = new Consigned(Optional.empty());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(Change.class, new Change(List.of(kept)), Consigned.class, next))
        .withMessageContaining("Consignment.fee was stored with a scale of 2");
  }

  @Test
  void anUpgradeCannotChangeTheScaleOfAFixedOutsideItsRecord() {
    var kept = new Prices(List.of(new Price(new byte[8])));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> upgrade(Prices.class, kept, FinerPrices.class, new FinerPrices(List.of())))
        .withMessageContaining("FinerPrices.after was stored with a scale of 2");
  }

  @Test
  void aNewFieldMayHaveAnotherScale() {
    var kept = new Change(List.of(read(BigDecimal.ONE, SENT, Rule.CURRENT)));
    assertThatNoException()
        .isThrownBy(() -> upgrade(Change.class, kept, Both.class, new Both(List.of(), List.of())));
  }
}
