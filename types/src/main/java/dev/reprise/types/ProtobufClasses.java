package dev.reprise.types;

import java.lang.reflect.Modifier;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the classes that protoc generates say of themselves. */
public final class ProtobufClasses {
  static final String TIMESTAMP = "com.google.protobuf.Timestamp";

  private ProtobufClasses() {}

  static boolean isMessage(Class<?> type) {
    return Reflected.extendsClass(type, "com.google.protobuf.AbstractMessageLite")
        && !Modifier.isAbstract(type.getModifiers());
  }

  /** Whether it is a message or a string of bytes, in which nothing changes but caches. */
  public static boolean isImmutable(Class<?> type) {
    return isMessage(type) || Reflected.extendsClass(type, "com.google.protobuf.ByteString");
  }

  /** Throws {@link IllegalArgumentException} for any other class than a message's. */
  public static Reflected descriptor(Class<?> message) {
    if (!isMessage(message)) {
      throw new IllegalArgumentException(
          "Protobuf needs a class that protoc generated, not " + message.getName());
    }
    if (!Reflected.extendsClass(message, "com.google.protobuf.AbstractMessage")) {
      throw TypeGraph.refusal(
          message.getSimpleName(),
          "it was generated for Protobuf's lite runtime, which has no descriptors");
    }
    return Reflected.ofStatic(message, "getDescriptor");
  }

  /** The full names of the messages that a type is or holds. */
  public static Set<String> messagesIn(Class<?> type) {
    return new TypeGraph(type)
        .namedTypes().stream()
            .filter(it -> it.structure instanceof ProtobufStructure)
            .map(it -> descriptor(it.type()).text("getFullName"))
            .collect(Collectors.toSet());
  }

  /** Where a type has unsigned numbers, which are stored as signed ones, as a plan lists them. */
  public static Stream<String> unsignedIn(Class<?> type) {
    return StandIn.unsigned(type) == null
        ? Stream.empty()
        : new TypeGraph(type, UnsignedField.Way.WIDENED).unsignedPlaces();
  }

  /** Gives a message's bytes, as its own library writes them. */
  public static Function<Object, Object> serializer(Class<?> message) {
    try {
      return Transform.by(Handles.of(message.getMethod("toByteArray")))::of;
    } catch (ReflectiveOperationException e) {
      throw TypeGraph.refusal(message.getSimpleName(), e.toString());
    }
  }

  /** Whether a constant is the one that stands for every number which the .proto file lacks. */
  static boolean isUnrecognized(Enum<?> constant) {
    return constant.name().equals("UNRECOGNIZED")
        && Stream.of(constant.getDeclaringClass().getInterfaces())
            .anyMatch(it -> it.getName().equals("com.google.protobuf.ProtocolMessageEnum"));
  }
}
