package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import dev.reprise.types.ProtobufClasses;
import kotlin.Metadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Kotlin keeps an unsigned number in a signed field, and says so in metadata. That here is what
 * Kotlin 2.2 wrote.
 */
class KotlinUnsignedTest {
  private static final int RULES_OF_0_3_0 = 3;
  private static final String LARGE =
      "{\"a\":200,\"b\":65535,\"c\":4000000000,\"d\":18446744073709551615,\"e\":-1}";

  private static final String ID = "Ldev/reprise/junit/KotlinUnsignedTest$Id;";

  /** {@code value class Id(val v: ULong)}. */
  @Metadata(
      k = 1,
      d1 = {
        "\0\52\12\2\30\2\12\2\20\0\12\0\12\2\30\2\12\2\10\6\12\2"
            + "\20\13\12\2\10\4\12\2\20\10\12\2\10\3\12\2\20\16\12\2\10\2"
            + "\10\207\100\30\0\62\2\60\1\102\17\22\6\20\2\32\2\60\3\242\6\4"
            + "\10\4\20\5\112\32\20\11\32\2\60\12\62\10\20\13\32\4\30\1\60\1"
            + "\110\326\3\242\6\4\10\14\20\15\112\20\20\16\32\2\60\17\110\326\1\242"
            + "\6\4\10\20\20\21\112\20\20\22\32\2\60\23\110\326\1\242\6\4\10\24"
            + "\20\25\122\23\20\2\32\2\60\3\242\6\12\12\2\20\10\32\4\10\6\20"
            + "\7\210\1\2"
      },
      d2 = {
        ID,
        "",
        "v",
        "Lkotlin/ULong;",
        "constructor-impl",
        "(J)J",
        "getV-s-VKNKU",
        "()J",
        "J",
        "equals",
        "",
        "other",
        "equals-impl",
        "(JLjava/lang/Object;)Z",
        "hashCode",
        "",
        "hashCode-impl",
        "(J)I",
        "toString",
        "",
        "toString-impl",
        "(J)Ljava/lang/String;"
      })
  static final class Id {
    long v;
  }

  /**
   * {@code class Reading(val a: UByte, val b: UShort, private val c: UInt, val d: Id, val e: Int)}.
   */
  @Metadata(
      k = 1,
      d1 = {
        "\0\52\12\2\30\2\12\2\20\0\12\0\12\2\30\2\12\0\12\2\30\2"
            + "\12\0\12\2\30\2\12\0\12\2\30\2\12\0\12\2\20\10\12\2\10\16"
            + "\30\0\62\2\60\1\102\57\22\6\20\2\32\2\60\3\22\6\20\4\32\2"
            + "\60\5\22\6\20\6\32\2\60\7\22\6\20\10\32\2\60\11\22\6\20\12"
            + "\32\2\60\13\242\6\4\10\14\20\15\122\23\20\2\32\2\60\3\242\6\12"
            + "\12\2\20\20\32\4\10\16\20\17\122\23\20\4\32\2\60\5\242\6\12\12"
            + "\2\20\23\32\4\10\21\20\22\122\20\20\6\32\2\60\7\130\202\4\242\6"
            + "\4\12\2\20\24\122\23\20\10\32\2\60\11\242\6\12\12\2\20\27\32\4"
            + "\10\25\20\26\122\21\20\12\32\2\60\13\242\6\10\12\0\32\4\10\30\20"
            + "\31"
      },
      d2 = {
        "Lk/Reading;",
        "",
        "a",
        "Lkotlin/UByte;",
        "b",
        "Lkotlin/UShort;",
        "c",
        "Lkotlin/UInt;",
        "d",
        ID,
        "e",
        "",
        "<init>",
        "(BSIJILkotlin/jvm/internal/DefaultConstructorMarker;)V",
        "getA-w2LRezQ",
        "()B",
        "B",
        "getB-Mh2AYeg",
        "()S",
        "S",
        "I",
        "getD-544qWto",
        "()J",
        "J",
        "getE",
        "()I"
      })
  static final class Reading {
    byte a;
    short b;
    int c;
    long d;
    int e;
  }

  private static Reading read(String line) {
    return Formats.decoder(Format.json(), Reading.class).decode(Bytes.of(line.getBytes(UTF_8)));
  }

  private static String written(Reading value, int rules) {
    var out = new ByteWriter();
    Formats.writer(Format.json(), Reading.class, rules, false).write(value, out);
    return new String(out.toArray(), UTF_8).strip();
  }

  @Test
  void largeNumbersAreReadAndWrittenAsTheyAreButOldCapturesHaveThemSigned() {
    Reading value = read(LARGE);
    assertThat(written(value, Rule.CURRENT)).isEqualTo(LARGE);
    assertThat(written(value, RULES_OF_0_3_0))
        .isEqualTo("{\"a\":-56,\"b\":-1,\"c\":-294967296,\"d\":-1,\"e\":-1}");
    assertThatThrownBy(() -> read(LARGE.replace("200", "256"))).hasMessageContaining("8 bits");
  }

  @Test
  void avroTakesNoneThatItWouldHaveAsNegative() {
    var avro =
        Formats.writer(
            Formats.refusingWhatTurnsNegative(Format.avro(), Reading.class, Rule.CURRENT),
            Reading.class);
    Reading value = read("{\"a\":1,\"b\":1,\"c\":-1,\"d\":1,\"e\":1}");
    assertThatThrownBy(() -> avro.write(value, new ByteWriter()))
        .hasMessageContaining("Reading.c has 4294967295");
  }

  /** The metadata has just the property, {@code val v: UIntArray}. */
  @Metadata(
      k = 1,
      d1 = "\0\0\122\6\20\0\32\2\60\1",
      d2 = {"v", "Lkotlin/UIntArray;"})
  static final class Samples {
    int[] v;
    int[] signed;
  }

  @Metadata(
      k = 1,
      d1 = "\0\0\122\6\20\0\32\2\60\1",
      d2 = {"v", "Lkotlin/ULongArray;"})
  static final class Longs {
    long @Nullable [] v;
  }

  @Metadata(
      k = 1,
      d1 = "\0\0\122\6\20\0\32\2\60\1",
      d2 = {"v", "Lkotlin/UShortArray;"})
  static final class Shorts {
    short[] v;
  }

  private static <T> String again(Class<T> type, String line, int rules) {
    T value = Formats.decoder(Format.json(), type).decode(Bytes.of(line.getBytes(UTF_8)));
    var out = new ByteWriter();
    Formats.writer(Format.json(), type, rules, false).write(value, out);
    return new String(out.toArray(), UTF_8).strip();
  }

  @Test
  void soAreThoseInArrays() {
    String line = "{\"v\":[1,-294967296],\"signed\":[-1]}";
    String meant = "{\"v\":[1,4000000000],\"signed\":[-1]}";
    assertThat(again(Samples.class, line, Rule.CURRENT)).isEqualTo(meant);
    assertThat(again(Samples.class, meant, RULES_OF_0_3_0)).isEqualTo(line);
    assertThat(again(Shorts.class, "{\"v\":[65535]}", Rule.CURRENT)).contains("[65535]");
    assertThat(again(Longs.class, "{\"v\":[-1]}", Rule.CURRENT)).contains("18446744073709551615");
    assertThat(again(Longs.class, "{\"v\":null}", Rule.CURRENT))
        .isEqualTo(again(Longs.class, "{\"v\":null}", RULES_OF_0_3_0));
    assertThat(ProtobufClasses.unsignedIn(Samples.class))
        .containsExactly("dev.reprise.junit.KotlinUnsignedTest.Samples.v");
  }

  @Test
  void thePlanTellsTheToolsWhichAreUnsigned() {
    assertThat(ProtobufClasses.unsignedIn(Reading.class))
        .containsExactly(
            "dev.reprise.junit.KotlinUnsignedTest.Reading.a",
            "dev.reprise.junit.KotlinUnsignedTest.Reading.b",
            "dev.reprise.junit.KotlinUnsignedTest.Reading.c",
            "dev.reprise.junit.KotlinUnsignedTest.Reading.d");
  }
}
