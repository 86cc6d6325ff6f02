package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.types.SqlTypes;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactoryImpl;

/**
 * Converts between SQL's times and the classes of java.time, which users' functions and Avro have.
 */
public final class JavaTimes {
  private JavaTimes() {}

  /** The type that stands for the class, or any type that is no time as it is. */
  public static RelDataType typeFor(RelDataType type) {
    Class<?> object =
        switch (type.getSqlTypeName()) {
          case DATE -> LocalDate.class;
          case TIME -> LocalTime.class;
          case TIMESTAMP -> LocalDateTime.class;
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> Instant.class;
          default -> null;
        };
    return object == null ? type : SqlTypes.FACTORY.createJavaType(object);
  }

  /** Converts to or from a type that {@link #typeFor} gave. */
  public static JavaValue convert(JavaSource source, JavaValue value, RelDataType to) {
    String method =
        RelDataTypeFactoryImpl.isJavaType(to)
            ? "to" + source.boxedType(to)
            : RelDataTypeFactoryImpl.isJavaType(value.type()) ? "from" : null;
    return method == null
        ? value
        : source.strict(
            value, it -> JavaValue.notNull("TimeObjects." + method + "(" + it + ")", to));
  }
}
