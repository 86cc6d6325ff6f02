package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How an input or an output that is not JSON lays its records out. Schemas are Avro's, as JSON. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Encoding.Lines.class),
  @JsonSubTypes.Type(Encoding.Delimited.class),
  @JsonSubTypes.Type(Encoding.Csv.class),
  @JsonSubTypes.Type(Encoding.Avro.class),
  @JsonSubTypes.Type(Encoding.RegistryAvro.class),
  @JsonSubTypes.Type(Encoding.Protobuf.class),
  @JsonSubTypes.Type(Encoding.RegistryProtobuf.class)
})
public sealed interface Encoding {
  record Lines() implements Encoding {}

  /** In a file, each record follows its length as an unsigned varint. */
  record Delimited() implements Encoding {}

  /**
   * Rows of cells.
   *
   * @param header the first line of a file that is written, or null if files need have none
   * @param columns the names by which a header is known in a file that need have none, or null
   */
  record Csv(
      char separator,
      @Nullable String header,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> columns)
      implements Encoding {
    public Csv(char separator, @Nullable String header) {
      this(separator, header, null);
    }
  }

  /** {@code published} is the schema of a class that Avro generated, and otherwise null. */
  record Avro(String schema, @Nullable String published) implements Encoding {}

  /** One whose messages start with the id of their schema in a registry. */
  sealed interface Registered extends Encoding {
    String url();

    String subject();

    /** The same, in the other's registry and under its subjects. */
    Registered movedTo(Registered other);

    /** Null unless the keys of its messages have their schema in the registry too. */
    default @Nullable RegistryAvro key() {
      return null;
    }
  }

  record RegistryAvro(
      String schema,
      @Nullable String published,
      String url,
      String subject,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RegistryAvro key)
      implements Registered {
    @Override
    public RegistryAvro movedTo(Registered other) {
      RegistryAvro theirs = other.key();
      return at(
          other.url(),
          other.subject(),
          key == null
              ? null
              : key.at(other.url(), theirs == null ? key.subject : theirs.subject, null));
    }

    private RegistryAvro at(String newUrl, String newSubject, @Nullable RegistryAvro newKey) {
      return new RegistryAvro(schema, published, newUrl, newSubject, newKey);
    }
  }

  /** {@code messages} has the fields of the records' own type, and then of each type inside it. */
  record Protobuf(String schema, List<List<ProtobufField>> messages) implements Encoding {}

  /**
   * A field of a message, in the order of its Avro schema.
   *
   * @param type as Protobuf's descriptors name it, such as {@code SINT32}
   * @param message the index of its type, if that is a message
   * @param constants the number of each constant, if it is an enum
   */
  record ProtobufField(int number, String type, Label label, int message, List<Integer> constants) {
    public enum Label {
      /** It is left out if it has its default value. */
      IMPLICIT,
      NULLABLE,
      /** It is a part of a map's entry. */
      ALWAYS,
      REPEATED,
      PACKED
    }
  }

  /**
   * Protobuf with a registry.
   *
   * @param files each comes after those that it imports, so the last has the records' own type
   * @param indexes the path to that type among its file's messages
   */
  record RegistryProtobuf(
      Protobuf values, List<ProtoFile> files, List<Integer> indexes, String url, String subject)
      implements Registered {
    @Override
    public Registered movedTo(Registered other) {
      return new RegistryProtobuf(values, files, indexes, other.url(), other.subject());
    }
  }

  /** {@code descriptor} is a {@code FileDescriptorProto} in Base64. */
  record ProtoFile(String name, String descriptor, List<String> imports) {}
}
