package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/**
 * Mends the copy of SQL's runtime in a script that 0.5.0 compiled. All of its tasks write
 * timestamps through one {@code TimeFormat}, which remembers its last text, and so would give one
 * task another's.
 */
final class OldScripts {
  private static final String TIME_FORMAT = "dev.reprise.sql.runtime.functions.TimeFormat";
  private static final ClassDesc MICROS = ClassDesc.of("dev.reprise.sql.runtime.functions.Micros");
  private static final ClassDesc FORMATTER = ClassDesc.of("java.time.format.DateTimeFormatter");
  private static final ClassDesc DATE_TIME = ClassDesc.of("java.time.LocalDateTime");
  private static final ClassDesc TEMPORAL = ClassDesc.of("java.time.temporal.TemporalAccessor");

  private OldScripts() {}

  /** Has that class format each time anew. Any other class is returned as it is. */
  static byte[] mend(String name, byte[] bytes) {
    if (!name.equals(TIME_FORMAT)
        || MethodBodies.CLASS_FILES.parse(bytes).fields().stream()
            .noneMatch(it -> it.fieldName().equalsString("lastStart"))) {
      return bytes;
    }
    return MethodBodies.replace(
        bytes,
        body -> body.parent().orElseThrow().methodName().equalsString("format"),
        (_, code) ->
            code.aload(0)
                .getfield(ClassDesc.of(TIME_FORMAT), "formatter", FORMATTER)
                .lload(1)
                .invokestatic(MICROS, "toDateTime", MethodTypeDesc.of(DATE_TIME, CD_long))
                .invokevirtual(FORMATTER, "format", MethodTypeDesc.of(CD_String, TEMPORAL))
                .areturn());
  }
}
