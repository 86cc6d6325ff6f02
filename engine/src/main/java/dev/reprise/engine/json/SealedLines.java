package dev.reprise.engine.json;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.codec.Schemas;
import dev.reprise.engine.codec.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the record cases of a sealed type with generated code. A value whose first field
 * does not name its case, or that is wrong in any way, is left to {@link ViaAvro}.
 */
final class SealedLines {
  private static final String QUOTED_FIELD = '"' + AvroToJson.CASE_FIELD + '"';
  private static final long FIELD_WORD =
      LittleEndian.getLong(Arrays.copyOf(QUOTED_FIELD.getBytes(StandardCharsets.US_ASCII), 8), 0);

  private SealedLines() {}

  static RecordReader.Parser parser(Class<?> type, Shape shape, ViaAvro anyValue) {
    List<Class<?>> cases = Schemas.cases(type);
    var names = new Names(shape);
    RecordReader.@Nullable Parser[] parsers = new RecordReader.Parser[cases.size()];
    for (int i = 0; i < parsers.length; i++) {
      Shape body = shape.member(i).shape();
      parsers[i] = RecordReader.suits(body) ? RecordReader.generateRest(cases.get(i), body) : null;
    }
    return (in, scratch) -> {
      int start = in.position();
      try {
        if (takeCaseField(in)) {
          RecordReader.Parser rest = parsers[JsonStrings.readMember(in, names)];
          if (rest != null) {
            return rest.parse(in, scratch);
          }
        }
      } catch (BadLine _) {
        // The general reader takes it, or says what is wrong.
      }
      in.position(start);
      return anyValue.read(in, scratch);
    };
  }

  private static boolean takeCaseField(JsonInput in) {
    return in.take('{')
        && in.peek() == '"'
        && in.takeExactly(FIELD_WORD, 0, 0, QUOTED_FIELD.length())
        && in.take(':');
  }

  static RecordWriter.Printer printer(Class<?> type, Shape shape, ViaAvro anyValue) {
    List<Class<?>> cases = Schemas.cases(type);
    Map<Class<?>, RecordWriter.Printer> printers = new HashMap<>();
    for (int i = 0; i < cases.size(); i++) {
      Shape.Member option = shape.member(i);
      if (RecordWriter.suits(option.shape())) {
        var opening = new ByteWriter();
        opening.writeByte('{');
        JsonOutput.writeString(AvroToJson.CASE_FIELD, opening);
        opening.writeByte(':');
        JsonOutput.writeString(option.jsonName(), opening);
        opening.writeByte(',');
        printers.put(
            cases.get(i), RecordWriter.generate(cases.get(i), option.shape(), opening.toArray()));
      }
    }
    RecordWriter.Printer others = anyValue::write;
    return (value, out, scratch) ->
        (value == null ? others : printers.getOrDefault(value.getClass(), others))
            .print(value, out, scratch);
  }
}
