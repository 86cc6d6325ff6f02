package dev.reprise.formats.protobuf;

import dev.reprise.data.codec.Codecs;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Encoding.ProtobufField;
import dev.reprise.store.manifest.Encoding.ProtobufField.Label;
import dev.reprise.types.ProtobufClasses;
import dev.reprise.types.Reflected;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Describes a message's class, so that its values can be published without it. */
public final class ProtobufLayout {
  /** Registries know these files already. */
  private static final String BUILT_IN = "google/protobuf/";

  private final List<Reflected> types = new ArrayList<>();

  private ProtobufLayout() {}

  public static Encoding.Protobuf of(Class<?> type) {
    var layout = new ProtobufLayout();
    layout.indexOf(ProtobufClasses.descriptor(type));
    List<List<ProtobufField>> messages = new ArrayList<>();
    for (int i = 0; i < layout.types.size(); i++) {
      messages.add(layout.types.get(i).list("getFields").stream().map(layout::field).toList());
    }
    return new Encoding.Protobuf(Codecs.of(type).schema().toString(), messages);
  }

  private int indexOf(Reflected message) {
    if (!types.contains(message)) {
      types.add(message);
    }
    return types.indexOf(message);
  }

  private ProtobufField field(Reflected field) {
    String type = field.text("getType");
    boolean message = type.equals("MESSAGE") || type.equals("GROUP");
    return new ProtobufField(
        field.number("getNumber"),
        type,
        label(field),
        message ? indexOf(field.get("getMessageType")) : 0,
        type.equals("ENUM")
            ? field.get("getEnumType").list("getValues").stream()
                .map(it -> it.number("getNumber"))
                .distinct()
                .toList()
            : List.of());
  }

  private static Label label(Reflected field) {
    if (field.get("getContainingType").get("getOptions").is("getMapEntry")) {
      return Label.ALWAYS;
    }
    if (field.is("isRepeated")) {
      return field.is("isPacked") ? Label.PACKED : Label.REPEATED;
    }
    return field.is("hasPresence") ? Label.NULLABLE : Label.IMPLICIT;
  }

  public static Encoding.RegistryProtobuf registered(Class<?> type, String url, String subject) {
    List<Reflected> path = path(type);
    Map<String, Encoding.ProtoFile> files = new LinkedHashMap<>();
    addFile(path.getFirst().get("getFile"), files);
    List<Integer> indexes = path.stream().map(it -> it.number("getIndex")).toList();
    return new Encoding.RegistryProtobuf(
        of(type), List.copyOf(files.values()), indexes, url, subject);
  }

  /** The descriptors of the messages that one is declared in, from the outermost to its own. */
  public static List<Reflected> path(Class<?> type) {
    List<Reflected> path = new ArrayList<>(List.of(ProtobufClasses.descriptor(type)));
    while (path.getFirst().has("getContainingType")) {
      path.addFirst(path.getFirst().get("getContainingType"));
    }
    return path;
  }

  private static void addFile(Reflected file, Map<String, Encoding.ProtoFile> files) {
    List<String> imports = new ArrayList<>();
    for (Reflected imported : file.list("getDependencies")) {
      if (!imported.text("getName").startsWith(BUILT_IN)) {
        imports.add(imported.text("getName"));
        addFile(imported, files);
      }
    }
    String descriptor =
        Base64.getEncoder()
            .encodeToString((byte[]) file.get("toProto").get("toByteArray").object());
    files.putIfAbsent(
        file.text("getName"), new Encoding.ProtoFile(file.text("getName"), descriptor, imports));
  }
}
