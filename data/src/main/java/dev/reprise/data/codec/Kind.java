package dev.reprise.data.codec;

import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The sorts of type that have a codec. */
public enum Kind {
  BOOLEAN(boolean.class),
  BYTE(byte.class),
  SHORT(short.class),
  CHAR(char.class),
  INT(int.class),
  LONG(long.class),
  FLOAT(float.class),
  DOUBLE(double.class),
  STRING(String.class),
  BYTES(byte[].class),
  INSTANT(Instant.class),
  DURATION(Duration.class),
  UUID(java.util.UUID.class),
  DECIMAL(BigDecimal.class),
  ENUM(null),
  RECORD(null),
  SEALED(null),
  NULLABLE(null),
  LIST(null),
  SET(null),
  MAP(null);

  private final @Nullable Class<?> scalarType;

  Kind(@Nullable Class<?> scalarType) {
    this.scalarType = scalarType;
  }

  /** Whether this stands for one Java type, which {@link Scalars} encodes. */
  public boolean isScalar() {
    return scalarType != null;
  }

  /** The kind of a scalar type or its box, or null for any other type. */
  static @Nullable Kind ofScalar(Class<?> type) {
    Class<?> unboxed = MethodType.methodType(type).unwrap().returnType();
    for (Kind kind : values()) {
      if (kind.scalarType == unboxed) {
        return kind;
      }
    }
    return null;
  }
}
