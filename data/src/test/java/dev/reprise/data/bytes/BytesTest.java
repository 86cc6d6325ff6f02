package dev.reprise.data.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.apache.avro.io.BinaryData;
import org.junit.jupiter.api.Test;

class BytesTest {
  @Test
  void numbersOfEveryWidthMatchAvro() {
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      long value = i < 192 ? (1L << (i / 3)) + i % 3 - 1 : random.nextLong() >> random.nextInt(64);
      byte[] avro = new byte[10];
      int length = BinaryData.encodeLong(value, avro, 0);
      var out = new ByteWriter(0);
      out.writeZigzag(value);
      assertThat(out.toArray()).isEqualTo(Arrays.copyOf(avro, length));
      assertThat(new ByteReader(out.toArray()).readZigzag()).isEqualTo(value);
      assertThat(new ByteReader().reset(avro, 0, length).readZigzag()).isEqualTo(value);

      out.clear();
      out.writeVarint(value);
      assertThat(new ByteReader(out.toArray()).readVarint()).isEqualTo(value);
    }
  }

  @Test
  void skippingNumbersEndsWhereReadingThemWould() {
    var random = new Random(1);
    for (int i = 0; i < 5_000; i++) {
      var out = new ByteWriter();
      int count = 1 + random.nextInt(20);
      random.longs(count).forEach(value -> out.writeVarint(value >>> random.nextInt(64)));
      int end = out.size();
      out.write(new byte[random.nextInt(12)]);
      var in = new ByteReader(out.toArray());

      in.skipVarints(count);

      assertThat(in.position()).isEqualTo(end);
      in.reset(in.array(), 0, end - 1);
      assertThatThrownBy(() -> in.skipVarints(count)).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void aNumberNeverRunsPastTheLimit() {
    var out = new ByteWriter();
    out.writeVarint(1L << 30);
    for (int limit = 0; limit < out.size(); limit++) {
      var in = new ByteReader().reset(out.array(), 0, limit);
      assertThatThrownBy(in::readVarint).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void aNumberOverSixtyFourBitsIsRefused() {
    var in = new ByteReader(HexFormat.of().parseHex("ffffffffffffffffff02"));
    assertThatThrownBy(in::readVarint).isInstanceOf(Malformed.class);
  }

  @Test
  void everyCodePointMatchesTheJdk() {
    var all = new StringBuilder();
    for (int point = 0; point <= Character.MAX_CODE_POINT; point++) {
      all.appendCodePoint(Utf8.isSurrogate(point) ? ' ' : point);
    }
    String text = all.toString();
    var out = new ByteWriter();
    Utf8.encode(text, out);
    assertThat(Arrays.mismatch(out.toArray(), text.getBytes(UTF_8))).isEqualTo(-1);
    assertThat(Utf8.length(text)).isEqualTo(out.size());
    assertThat(Utf8.decode(out.array(), 0, out.size()).equals(text)).isTrue();
  }

  @Test
  void invalidUtf8IsRefused() {
    for (String hex : new String[] {"80", "c0af", "c3", "c328", "e08080", "f4908080", "ff"}) {
      byte[] bytes = HexFormat.of().parseHex(hex);
      assertThatThrownBy(() -> Utf8.decode(bytes, 0, bytes.length), hex)
          .isInstanceOf(Malformed.class);
    }
  }

  @Test
  void copyingAsciiNoticesAnyOtherCharacterAnywhere() {
    byte[] to = new byte[40];
    for (int length = 1; length <= to.length; length++) {
      for (int at = 0; at < length; at++) {
        for (char odd = 0; odd < 0x142; odd++) {
          String text = "x".repeat(at) + odd + "y".repeat(length - at - 1);
          boolean plain = odd >= ' ' && odd < 0x80 && odd != '"' && odd != '\\';
          assertThat(Ascii.copy(text, to, 0, true)).isEqualTo(plain);
          assertThat(Ascii.copy(text, to, 0, false)).isEqualTo(odd < 0x80);
          assertThat(odd >= 0x80 || Ascii.string(to, 0, length).equals(text)).isTrue();
        }
      }
    }
  }
}
