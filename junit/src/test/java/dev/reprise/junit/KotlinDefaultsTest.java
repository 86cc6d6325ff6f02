package dev.reprise.junit;

import static dev.reprise.junit.InitializersTest.copied;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.format.Decoder;
import dev.reprise.formats.Formats;
import kotlin.Metadata;
import kotlin.jvm.internal.DefaultConstructorMarker;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

/** The classes here have the constructors that Kotlin's compiler makes. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod"})
@NullUnmarked
class KotlinDefaultsTest {
  /**
   * {@code class Sale(val cents: Long, val currency: String = "EUR", val tax: Long = cents /
   * 5,...)}.
   */
  @Metadata
  static final class Sale {
    final long cents;
    final String currency;
    final long tax;
    final String note;

    Sale(long cents, String currency, long tax, String note) {
      if (cents < 0) {
        throw new IllegalArgumentException("negative");
      }
      this.cents = cents;
      this.currency = currency;
      this.tax = tax;
      this.note = note;
    }

    Sale(
        long cents,
        String currency,
        long tax,
        String note,
        int mask,
        DefaultConstructorMarker marker) {
      this(
          cents,
          (mask & 2) != 0 ? "EUR" : currency,
          (mask & 4) != 0 ? cents / 5 : tax,
          (mask & 8) != 0 ? null : note);
    }
  }

  @Test
  void aParameterThatTheInputLacksHasItsDefaultWhichMayFollowFromAnother() {
    String sale = "{'cents':50,'currency':'EUR','tax':10,'note':null}";
    assertThat(copied(Sale.class, Format.json(), "{'cents':50}")).containsExactly(sale);
    assertThat(copied(Sale.class, Format.csv(), "cents\n50\n")).containsExactly(sale);
    assertThat(copied(Sale.class, Format.json(), "{'currency':null,'cents':50,'note':'n'}"))
        .containsExactly("{'cents':50,'currency':null,'tax':10,'note':'n'}");

    Decoder<Sale> avro = Formats.decoder(Format.avro(), Sale.class);
    String schema = "{'type':'record','name':'R','fields':[{'name':'cents','type':'long'}]}";
    avro.context(Bytes.of(schema.replace('\'', '"').getBytes(UTF_8)));
    assertThat(avro.decode(Bytes.of(new byte[] {100})).tax).isEqualTo(10);
  }

  @Test
  void aParameterWithNoDefaultIsStillMissing() {
    assertThat(copied(Sale.class, Format.json(), "{'tax':1}").getFirst())
        .contains("field cents: it is missing");
  }

  @Test
  void aDefaultOfNullRunsNoConstructor() {
    assertThat(copied(Sale.class, Format.json(), "{'cents':-1,'currency':'GBP','tax':0}"))
        .containsExactly("{'cents':-1,'currency':'GBP','tax':0,'note':null}");
  }
}
