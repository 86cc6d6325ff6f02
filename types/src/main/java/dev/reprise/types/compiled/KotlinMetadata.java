package dev.reprise.types.compiled;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.constant.ClassDesc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads the types of a class's properties from the annotation that Kotlin puts on it. Its {@code
 * d1} has a zero, a table and then a Protobuf message, whose names are indexes into {@code d2}.
 */
final class KotlinMetadata {
  private static final int PROPERTY = 10;
  private static final int NAME = 2;
  private static final int TYPE = 3;
  private static final int RECEIVER = 5;
  private static final int CLASS_NAME = 6;

  private KotlinMetadata() {}

  /** By the properties' names. Kotlin's most basic types, such as Int, are left out. */
  static Map<String, ClassDesc> typesOf(Stream<Annotation> onClass) {
    Map<String, ClassDesc> types = new HashMap<>();
    onClass
        .filter(it -> it.className().equalsString("Lkotlin/Metadata;"))
        .forEach(it -> add(it, types));
    return types;
  }

  private static void add(Annotation metadata, Map<String, ClassDesc> types) {
    String data = String.join("", strings(metadata, "d1"));
    List<String> names = strings(metadata, "d2");
    if (!data.startsWith("\0") || !"1".equals(Annotations.valueOf(metadata, "k"))) {
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(data.getBytes(ISO_8859_1)).position(1);
    delimited(in);
    for (ByteBuffer property : fields(in, PROPERTY)) {
      List<ByteBuffer> classes =
          fields(property, TYPE).stream().flatMap(it -> fields(it, CLASS_NAME).stream()).toList();
      String type = classes.isEmpty() ? "" : names.get(varint(classes.getFirst()));
      if (type.startsWith("L") && type.endsWith(";") && fields(property, RECEIVER).isEmpty()) {
        types.put(
            names.get(varint(fields(property, NAME).getFirst())), ClassDesc.ofDescriptor(type));
      }
    }
  }

  private static List<String> strings(Annotation metadata, String element) {
    return Annotations.itemsOf(metadata, element).stream()
        .map(it -> ((AnnotationValue.OfString) it).stringValue())
        .toList();
  }

  /** The values of a message's fields that have this number. */
  private static List<ByteBuffer> fields(ByteBuffer message, int number) {
    List<ByteBuffer> found = new ArrayList<>();
    for (ByteBuffer in = message.slice(); in.hasRemaining(); ) {
      int tag = varint(in);
      ByteBuffer value = in.slice();
      switch (tag & 7) {
        case 0 -> varint(in);
        case 2 -> value = delimited(in);
        default -> in.position(in.position() + ((tag & 7) == 1 ? Long.BYTES : Integer.BYTES));
      }
      if (tag >>> 3 == number) {
        found.add(value);
      }
    }
    return found;
  }

  private static ByteBuffer delimited(ByteBuffer in) {
    int length = varint(in);
    ByteBuffer value = in.slice(in.position(), length);
    in.position(in.position() + length);
    return value;
  }

  private static int varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (int) value;
      }
    }
  }
}
