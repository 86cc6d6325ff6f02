package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** How an input or an output that is not JSON lays its records out. Schemas are Avro's, as JSON. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Encoding.Lines.class),
  @JsonSubTypes.Type(Encoding.Delimited.class),
  @JsonSubTypes.Type(Encoding.Csv.class),
  @JsonSubTypes.Type(Encoding.Avro.class),
  @JsonSubTypes.Type(Encoding.RegistryAvro.class)
})
public sealed interface Encoding {
  record Lines() implements Encoding {}

  /** In a file, each record follows its length as an unsigned varint. */
  record Delimited() implements Encoding {}

  /** {@code header} is the first line of a file that is written, or null if files have none. */
  record Csv(char separator, @Nullable String header) implements Encoding {}

  record Avro(String schema) implements Encoding {}

  record RegistryAvro(String schema, String url, String subject) implements Encoding {}
}
