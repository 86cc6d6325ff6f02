package dev.reprise.formats;

import dev.reprise.api.Format;
import dev.reprise.data.record.Rule;

/** The format that makes an output's bytes, inside all its wrappers, and the type that it takes. */
public record Innermost(Format<?> format, Class<?> type) {
  /** Earlier rules see nothing behind a conversion. */
  public static Innermost of(Format<?> format, Class<?> type, int rules) {
    boolean seesAll = Rule.CONVERSIONS.isIn(rules);
    var itself = new Innermost(format, type);
    return switch (format) {
      case Format.Enveloped<?> it -> of(it.value(), type, rules);
      case Format.TableRows<?> it -> of(it.value(), type, rules);
      case Format.Mended<?> it -> of(it.format(), type, rules);
      case Format.Messages<?, ?> it -> of(it.value(), it.valueType(), rules);
      case Format.Converted<?, ?> it -> seesAll ? of(it.value(), it.valueType(), rules) : itself;
      case Format.Json _,
          Format.Text _,
          Format.Csv _,
          Format.Avro _,
          Format.RegistryAvro _,
          Format.Protobuf _,
          Format.RegistryProtobuf _,
          Format.Custom<?> _ ->
          itself;
    };
  }
}
