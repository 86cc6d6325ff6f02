package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.formats.Formats;
import dev.reprise.types.Mutability;
import dev.reprise.types.RulesInForce;
import java.util.ArrayList;
import java.util.List;
import kotlin.Metadata;
import org.junit.jupiter.api.Test;

/** The classes here are what Kotlin's compiler makes of a sealed class and its objects. */
class KotlinObjectsTest {
  @SuppressWarnings("VariableNameSameAsType") // Kotlin names a companion's field so.
  public static final Unknown Unknown = new Unknown();

  @Metadata
  abstract static sealed class Status {
    final int code;
    final List<String> labels = new ArrayList<>();

    Status(int code) {
      this.code = code;
    }
  }

  @Metadata
  static final class Open extends Status {
    public static final Open INSTANCE = new Open();

    private Open() {
      super(0);
    }
  }

  /** A class, whose companion has a constant. */
  @Metadata
  static final class Failed extends Status {
    public static final Failed INSTANCE = new Failed(2);

    Failed(int code) {
      super(code);
    }
  }

  /** {@code companion object Unknown : Status(9)}. */
  @Metadata
  static final class Unknown extends Status {
    private Unknown() {
      super(9);
    }
  }

  private static Status stored(Status status) {
    var bytes = new ByteWriter();
    Codecs.of(Status.class).write(status, bytes);
    return Codecs.of(Status.class).read(new ByteReader(bytes.toArray()));
  }

  @Test
  void anObjectThatInheritsPropertiesStaysTheOnlyInstance() {
    assertThat(stored(Open.INSTANCE)).isSameAs(Open.INSTANCE);
    assertThat(stored(Unknown)).isSameAs(Unknown);
    assertThat(Mutability.of(Open.class).asMade()).isFalse();
  }

  @Test
  void aClassWithAConstantOfThatNameIsNoObject() {
    assertThat(stored(new Failed(7)).code).isEqualTo(7);
  }

  @Test
  void anOldCaptureGetsASecondInstance() {
    RulesInForce.enter(false);
    try {
      assertThat(stored(Open.INSTANCE)).isNotSameAs(Open.INSTANCE);
    } finally {
      RulesInForce.leave();
    }
  }

  @Test
  void inputNeedsOnlyAnObjectsName() {
    assertThat(
            Formats.decoder(Format.json(), Status.class)
                .decode(Bytes.of("{\"@type\":\"Open\"}".getBytes(UTF_8))))
        .isSameAs(Open.INSTANCE);
  }

  @Metadata
  static class Stamped {
    long time;
  }

  @Metadata
  static final class Ping extends Stamped {
    public static final Ping INSTANCE = new Ping();

    private Ping() {}
  }

  @Test
  void anObjectThatInheritsAVariableIsRefusedButKeepsItWhereItAlreadyRuns() {
    assertThatThrownBy(() -> FormatsTest.copying(Ping.class, Format.json(), Format.json()).run())
        .hasMessageContainingAll("Ping", "inherits a var");
    assertThat(
            Formats.decoder(Format.json(), Ping.class)
                .decode(Bytes.of("{\"time\":5}".getBytes(UTF_8)))
                .time)
        .isEqualTo(5);
    assertThat(Ping.INSTANCE.time).isZero();
  }
}
