package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.FileFormat.BadValue;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.FieldSpelling;
import dev.reprise.data.json.JsonOutput;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes text or bytes of the fields within a value that were chosen as such, if a file stores them
 * as the other or as JSON.
 *
 * @param type the value's type afterwards
 * @param change null if the value stays as it is
 */
record TextFields(RowSchema.Type type, @Nullable UnaryOperator<Object> change) {
  /** {@code wanted} are the fields of the type that reads the rows, whose texts count as chosen. */
  static TextFields of(List<Field> columns, List<Field> wanted, FileChoices choices) {
    Set<String> strings = new HashSet<>();
    ColumnPaths.visit(
        wanted,
        (path, type) -> {
          if (type.name() == TypeName.STRING) {
            strings.add(FieldSpelling.plain(path));
          }
        });
    Set<String> text = new HashSet<>(choices.text());
    ColumnPaths.visit(
        columns,
        (path, type) -> {
          if (type.name() == TypeName.BYTES
              && strings.contains(FieldSpelling.plain(path))
              && !choices.bytes().contains(path)) {
            text.add(path);
          }
        });
    return of(new RowSchema.Type(TypeName.ROW, 0, 0, columns), "", text, choices.bytes());
  }

  @Nullable Object apply(@Nullable Object value) {
    return value == null || change == null ? value : change.apply(value);
  }

  private static TextFields of(
      RowSchema.Type type, String path, Set<String> text, Set<String> bytes) {
    if (type.name() == TypeName.BYTES && text.contains(path)) {
      return new TextFields(
          RowSchema.Type.of(TypeName.JSON), it -> json(decoded((byte[]) it, path)));
    } else if (type.name() == TypeName.JSON && text.contains(path)) {
      return new TextFields(RowSchema.Type.of(TypeName.STRING), null);
    } else if ((type.name() == TypeName.STRING || type.name() == TypeName.JSON)
        && bytes.contains(path)) {
      return new TextFields(RowSchema.Type.of(TypeName.BYTES), TextFields::bytes);
    }
    List<TextFields> parts = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (Field field : type.parts()) {
      String inner =
          type.name() != TypeName.ROW
              ? path
              : path.isEmpty() ? field.name() : path + "." + field.name();
      parts.add(
          type.name() == TypeName.MAP && parts.isEmpty()
              ? ofKeys(field.type(), path + ".key", text)
              : of(field.type(), inner, text, bytes));
      fields.add(new Field(field.name(), parts.getLast().type, field.nullable()));
    }
    return new TextFields(
        fields.isEmpty() ? type : new RowSchema.Type(type.name(), 0, 0, fields),
        parts.stream().allMatch(it -> it.change == null) ? null : value -> changed(value, parts));
  }

  private static TextFields ofKeys(RowSchema.Type type, String path, Set<String> text) {
    return type.name() == TypeName.BYTES && text.contains(path)
        ? new TextFields(RowSchema.Type.of(TypeName.STRING), it -> decoded((byte[]) it, path))
        : new TextFields(type, null);
  }

  private static Object changed(Object value, List<TextFields> parts) {
    if (value instanceof List<?> items) {
      return IntStream.range(0, items.size())
          .mapToObj(i -> parts.get(i % parts.size()).apply(items.get(i)))
          .toList();
    }
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    ((Map<?, ?>) value)
        .forEach((key, it) -> map.put(parts.getFirst().apply(key), parts.getLast().apply(it)));
    return map;
  }

  private static Object bytes(Object text) {
    return text instanceof BadValue bad
        ? requireNonNull(bad.bytes())
        : text.toString().getBytes(UTF_8);
  }

  private static Object json(Object decoded) {
    if (!(decoded instanceof String text)) {
      return decoded;
    }
    var out = new ByteWriter();
    JsonOutput.writeString(text, out);
    return new String(out.toArray(), UTF_8);
  }

  /** Returns a string or a {@link BadValue}. */
  private static Object decoded(byte[] bytes, String path) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      return new BadValue("'%s' has bytes that are not UTF-8".formatted(path), bytes);
    }
  }
}
