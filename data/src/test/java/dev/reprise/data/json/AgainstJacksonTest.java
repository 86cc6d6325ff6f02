package dev.reprise.data.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Samples;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Jackson is the judge of what is JSON, and of what it says. */
@Tag("slow")
class AgainstJacksonTest {
  enum Status {
    IN,
    OUT_FOR_DELIVERY
  }

  record Row(
      long scanId,
      String parcel,
      int n,
      double ratio,
      boolean ok,
      Status status,
      String aNameThatIsLongerThanAnyWords) {}

  /** Puts a row on the path that collections and nullable values take. */
  record Wrapped(@Nullable Row row) {}

  private static final String LONG_NAME = "a_name_that_is_longer_than_any_words";
  private static final List<String> FIELDS =
      List.of("scan_id", "parcel", "n", "ratio", "ok", "status", LONG_NAME);
  private static final ObjectMapper JACKSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private final Samples samples = new Samples(1);
  private final Random random = new Random(1);
  private final LineReader<Row> reader = JsonLines.reader(Row.class);
  private final LineReader<Wrapped> wrappedReader = JsonLines.reader(Wrapped.class);

  private Row row() {
    return new Row(
        samples.number(),
        samples.text(),
        (int) samples.number(),
        samples.pick(0.0, 1e300, random.nextGaussian()),
        random.nextBoolean(),
        samples.pick(Status.values()),
        samples.text());
  }

  @Test
  void writesWhatJacksonWrites() throws IOException {
    var writer = JsonLines.writer(Row.class);
    for (int i = 0; i < 20_000; i++) {
      Row row = row();
      var out = new ByteWriter(0);
      writer.write(row, out);
      assertThat(new String(out.toArray(), UTF_8))
          .isEqualTo(JACKSON.writeValueAsString(row) + "\n");
    }
  }

  @Test
  void readsEverySpellingOfALine() throws IOException {
    for (int i = 0; i < 10_000; i++) {
      Row row = row();
      byte[] line = spell(row).getBytes(UTF_8);
      assertThat(byJackson(line)).contains(row);
      check(line, Optional.of(row));
    }
  }

  @Test
  void agreesOnMutatedLines() throws IOException {
    byte[] likely = "\"\\{}[]:,.-+eEu019 \t\rntf".getBytes(UTF_8);
    int valid = 0;
    int lines = 60_000;
    for (int i = 0; i < lines; i++) {
      byte[] line = (i % 2 == 0 ? spell(row()) : JACKSON.writeValueAsString(row())).getBytes(UTF_8);
      reader.read(new ByteReader(line)); // So that it expects the unchanged names.
      for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
        int at = random.nextInt(line.length);
        byte other =
            random.nextInt(4) == 0
                ? (byte) random.nextInt(11, 256)
                : likely[random.nextInt(likely.length)];
        int how = random.nextInt(3);
        var changed = new ByteWriter();
        changed.write(line, 0, at);
        changed.write(new byte[] {other}, 0, how == 0 ? 0 : 1);
        changed.write(Arrays.copyOfRange(line, how == 1 ? at : at + 1, line.length));
        line = changed.toArray();
      }
      Optional<Row> expected = byJackson(line);
      check(line, expected);
      valid += expected.isPresent() ? 1 : 0;
    }
    assertThat(valid).isBetween(lines / 10, lines * 9 / 10);
  }

  private void check(byte[] line, Optional<Row> expected) {
    String shown = new String(line, UTF_8);
    assertThat(ours(reader, "", line, "\n" + "}".repeat(30))).as(shown).isEqualTo(expected);
    if (expected.isPresent()) {
      assertThat(ours(wrappedReader, "{\"row\":", line, "}"))
          .as(shown)
          .isEqualTo(expected.map(Wrapped::new));
    }
  }

  private static <T> Optional<T> ours(
      LineReader<T> reader, String before, byte[] line, String after) {
    var text = new ByteWriter();
    text.write(before.getBytes(UTF_8));
    text.write(line);
    text.write(after.getBytes(UTF_8));
    try {
      return Optional.of(reader.read(new ByteReader(text.toArray())));
    } catch (BadLine e) {
      return Optional.empty();
    }
  }

  private String spell(Row row) throws IOException {
    var fields = new ArrayList<String>();
    fields.add(field("scan_id", whole(row.scanId)));
    fields.add(field("parcel", quoted(row.parcel)));
    fields.add(field("n", whole(row.n)));
    fields.add(field("ratio", Double.toString(row.ratio)));
    fields.add(field("ok", Boolean.toString(row.ok)));
    fields.add(field("status", quoted(row.status.name())));
    fields.add(field(LONG_NAME, quoted(row.aNameThatIsLongerThanAnyWords)));
    while (random.nextBoolean()) {
      String name = samples.pick("scan_i", "parcels", "", "n:", LONG_NAME.replace("is", "IS"), "é");
      fields.add(random.nextInt(fields.size()), field(name, anyValue()));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(fields, random);
    }
    return space() + "{" + String.join(",", fields) + "}" + space();
  }

  private String field(String name, String value) throws IOException {
    return space() + quoted(name) + space() + ":" + space() + value + space();
  }

  private String anyValue() throws IOException {
    return switch (random.nextInt(6)) {
      case 0 -> "[" + anyValue() + space() + "," + anyValue() + "]";
      case 1 -> "{" + field("n", anyValue()) + "}";
      case 2 -> quoted(samples.text());
      default -> samples.pick("null", "true", "false", "-0.5E-7", "0", "[ ]", "{}", "1e400");
    };
  }

  private String whole(long value) {
    return value + (random.nextInt(8) > 0 ? "" : samples.pick(".0", "e0", ".000E+0"));
  }

  private String quoted(String text) throws IOException {
    return random.nextInt(10) > 0
        ? JACKSON.writeValueAsString(text)
        : text.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining("", "\"", "\""));
  }

  private String space() {
    return random.nextInt(10) > 0 ? "" : samples.pick(" ", "\t", "\r", "    ");
  }

  private static Optional<Row> byJackson(byte[] line) {
    try (JsonParser json = JACKSON.createParser(text(line))) {
      JsonNode whole = JACKSON.readTree(text(line));
      var values = new HashMap<String, Object>();
      require(json.nextToken() == JsonToken.START_OBJECT);
      for (String spelt = json.nextFieldName(); spelt != null; spelt = json.nextFieldName()) {
        String name = fieldOf(spelt, whole);
        JsonToken token = json.nextToken();
        Object value = token == JsonToken.VALUE_STRING ? json.getText() : token;
        if (List.of("scan_id", "n").contains(name)) {
          value = json.getDecimalValue().longValueExact();
        } else if (name.equals("ratio")) {
          value = token.isNumeric() ? (Object) Double.valueOf(json.getText()) : token;
        } else if (name.equals("ok")) {
          value = json.getBooleanValue();
        }
        json.skipChildren();
        require(!FIELDS.contains(name) || values.put(name, value) == null);
      }
      require(
          json.nextToken() == null
              && values.size() == 7
              && Double.isFinite((Double) values.get("ratio")));
      return Optional.of(
          new Row(
              (Long) values.get("scan_id"),
              (String) values.get("parcel"),
              Math.toIntExact((Long) values.get("n")),
              (Double) values.get("ratio"),
              (Boolean) values.get("ok"),
              Status.valueOf((String) values.get("status")),
              (String) values.get(LONG_NAME)));
    } catch (IOException | ArithmeticException | ClassCastException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Jackson lets some invalid UTF-8 through, so the JDK decodes it. */
  private static String text(byte[] line) throws IOException {
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString();
  }

  /** Another spelling stands for a field that the line lacks. */
  private static String fieldOf(String spelt, JsonNode whole) {
    String plain = spelt.replaceAll("(?<=[^-_ ])[-_ ]+(?=[^-_ ])", "");
    return FIELDS.stream()
        .filter(field -> !whole.has(field) && field.replace("_", "").equalsIgnoreCase(plain))
        .findFirst()
        .orElse(spelt);
  }

  private static void require(boolean condition) throws IOException {
    if (!condition) {
      throw new IOException("not a row");
    }
  }
}
