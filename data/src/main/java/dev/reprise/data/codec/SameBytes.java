package dev.reprise.data.codec;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/** Whether two schemas give equal values equal bytes. Renaming or moving a class changes none. */
public final class SameBytes {
  private final Set<List<String>> assumed = new HashSet<>();

  private SameBytes() {}

  public static boolean test(Schema was, Schema is) {
    return new SameBytes().same(was, is);
  }

  private boolean same(Schema was, Schema is) {
    if (was.getType() != is.getType() || !was.getObjectProps().equals(is.getObjectProps())) {
      return false;
    }
    return switch (was.getType()) {
      case RECORD ->
          !assumed.add(List.of(was.getFullName(), is.getFullName()))
              || same(was.getFields(), is.getFields(), Schema.Field::name, Schema.Field::schema);
      // The cases of a sealed type are told apart by their names.
      case UNION ->
          same(
              was.getTypes(),
              is.getTypes(),
              it -> was.isNullable() && was.getTypes().size() == 2 ? "" : it.getName(),
              it -> it);
      case ENUM -> was.getEnumSymbols().equals(is.getEnumSymbols());
      case ARRAY -> same(was.getElementType(), is.getElementType());
      case MAP -> same(was.getValueType(), is.getValueType());
      default -> was.equals(is);
    };
  }

  private <T> boolean same(
      List<T> was, List<T> is, Function<T, String> name, Function<T, Schema> schema) {
    return was.stream().map(name).toList().equals(is.stream().map(name).toList())
        && IntStream.range(0, was.size())
            .allMatch(i -> same(schema.apply(was.get(i)), schema.apply(is.get(i))));
  }
}
