package dev.reprise.junit;

import static dev.reprise.junit.InitializersTest.copied;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Formats;
import dev.reprise.formats.decoding.Decoder;
import kotlin.Metadata;
import kotlin.jvm.internal.DefaultConstructorMarker;
import kotlinx.serialization.internal.SerializationConstructorMarker;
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

  /** {@code class Job(val id: Long) { var retries: Int = 0 }}, which has no code for the zero. */
  @Metadata
  static final class Job {
    final long id;
    int retries;

    Job(long id) {
      this.id = id;
    }
  }

  @Metadata
  static final class Flags {
    boolean urgent;
  }

  @Test
  void aPropertyThatNoConstructorSetsHasZeroForItsDefault() {
    assertThat(copied(Job.class, Format.json(), "{'id':7}"))
        .containsExactly("{'id':7,'retries':0}");
    assertThat(copied(Flags.class, Format.json(), "{}")).containsExactly("{'urgent':false}");
  }

  /** {@code class Chain(val n: Long) { val next = if (n > 0) Chain(0) else null; var k = 5 }}. */
  @Metadata
  static final class Chain {
    final long n;
    final Chain next;
    int k;

    Chain(long n) {
      this.n = n;
      this.next = n > 0 ? new Chain(0) : null;
      this.k = 5;
    }
  }

  @Test
  void aConstructorThatMakesAnotherOfItsClassIsStillThePrimaryOne() {
    assertThat(copied(Chain.class, Format.json(), "{'n':1,'next':null}"))
        .containsExactly("{'n':1,'next':null,'k':5}");
  }

  /** {@code class Guest(name: String? = null) { val name = name ?: "anon" }}. */
  @Metadata
  static final class Guest {
    final String name;

    Guest(String name) {
      this.name = name == null ? "anon" : name;
    }

    Guest(String name, int mask, DefaultConstructorMarker marker) {
      this((mask & 1) != 0 ? null : name);
    }
  }

  @Test
  void aDefaultOfNullThatTheConstructorReplacesIsNotTheFields() {
    assertThat(copied(Guest.class, Format.json(), "{}")).containsExactly("{'name':'anon'}");
  }

  /** {@code @Serializable class Fare(val id: Long) { var zone = 2 }}, which gets a constructor. */
  @Metadata
  static final class Fare {
    final long id;
    int zone;

    Fare(long id) {
      this.id = id;
      this.zone = 2;
    }

    Fare(int seen, long id, int zone, SerializationConstructorMarker marker) {
      this.id = id;
      this.zone = (seen & 2) == 0 ? 2 : zone;
    }
  }

  @Test
  void theConstructorThatKotlinsSerializationAddsIsNotThePrimaryOne() {
    assertThat(copied(Fare.class, Format.json(), "{'id':1}")).containsExactly("{'id':1,'zone':2}");
  }
}
