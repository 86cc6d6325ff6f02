package dev.reprise.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.util.InstantiationUtil;
import org.jspecify.annotations.Nullable;

/**
 * Java's serialization of an object.
 *
 * @param parts the objects inside it that are left out of the bytes, to be stored beside them
 */
record SerialForm(String base64, List<@Nullable Object> parts) {
  private record Part(int index) implements Serializable {}

  private static final Pattern SHORT_YEAR = Pattern.compile("(?i)(?<!y)yy?(?!y)");

  /** Java's version of each class that leaves that to Java. */
  private static final ClassValue<OptionalLong> VERSIONS =
      new ClassValue<>() {
        @Override
        protected OptionalLong computeValue(Class<?> type) {
          return ClassLayout.isJdks(type)
                  || !Serializable.class.isAssignableFrom(type)
                  || Stream.of(type.getDeclaredFields())
                      .anyMatch(it -> it.getName().equals("serialVersionUID"))
              ? OptionalLong.empty()
              : OptionalLong.of(ObjectStreamClass.lookup(type).getSerialVersionUID());
        }
      };

  static SerialForm of(Object value, Predicate<Object> leftOut) throws IOException {
    List<@Nullable Object> parts = new ArrayList<>();
    Map<Object, Object> constants = new HashMap<>();
    var bytes = new ByteArrayOutputStream();
    try (var out =
        new ObjectOutputStream(bytes) {
          private boolean inside;

          {
            enableReplaceObject(true);
          }

          @Override
          protected Object replaceObject(Object given) {
            Object object = repeatable(given);
            if (!inside) {
              inside = true;
            } else if (TypeShape.isConstant(object.getClass())) {
              // Otherwise the bytes would depend on which equal strings happen to be one object.
              return constants.computeIfAbsent(object, it -> it);
            } else if (leftOut.test(given)) {
              parts.add(given);
              return new Part(parts.size() - 1);
            }
            return object;
          }
        }) {
      out.writeObject(value);
    }
    return new SerialForm(Base64.getEncoder().encodeToString(bytes.toByteArray()), parts);
  }

  /** An object without what the JDK takes from its surroundings, which a replay does not share. */
  @SuppressWarnings("JavaUtilDate")
  private static Object repeatable(Object object) {
    if (object instanceof StackTraceElement[] frames) {
      return Stream.of(frames)
          .takeWhile(it -> !it.getClassName().startsWith("dev.reprise."))
          .map(it ->
              new StackTraceElement(
                  it.getClassName(), it.getMethodName(), it.getFileName(), it.getLineNumber()))
          .toArray(StackTraceElement[]::new);
    } else if (object instanceof SimpleDateFormat format) {
      if (SHORT_YEAR.matcher(format.toPattern().replaceAll("'[^']*'", " ")).find()) {
        throw NotHosted.because(
            "a SimpleDateFormat with a short year in a record or in state",
            "its century depends on when it was made, so make the field that holds it transient");
      }
      var timeless = (SimpleDateFormat) format.clone();
      timeless.set2DigitYearStart(new Date(0));
      return timeless;
    }
    return object;
  }

  @SuppressWarnings("BanSerializableRead") // These are bytes that the job's own objects gave.
  Object toObject(ClassLoader classes) throws IOException, ClassNotFoundException {
    byte[] all = Base64.getDecoder().decode(base64);
    var bytes = new ByteArrayInputStream(all);
    try (var in =
        new InstantiationUtil.ClassLoaderObjectInputStream(bytes, classes) {
          {
            enableResolveObject(true);
          }

          @Override
          protected ObjectStreamClass readClassDescriptor()
              throws IOException, ClassNotFoundException {
            renewVersion(ByteBuffer.wrap(all).position(all.length - bytes.available()), classes);
            return super.readClassDescriptor();
          }

          @Override
          protected @Nullable Object resolveObject(Object object) {
            return object instanceof Part(int index) ? parts.get(index) : object;
          }
        }) {
      return in.readObject();
    }
  }

  /**
   * Lets a class change in any way that an upgrade has accepted. Java takes even a new method for
   * another version, unless the class declares one.
   *
   * @param descriptor begins with the class's name and version
   */
  private static void renewVersion(ByteBuffer descriptor, ClassLoader classes) {
    byte[] name = new byte[Short.toUnsignedInt(descriptor.getShort())];
    descriptor.get(name);
    try {
      VERSIONS
          .get(Class.forName(new String(name, UTF_8), false, classes))
          .ifPresent(descriptor::putLong);
    } catch (ClassNotFoundException _) {
      // It is a primitive type, or else Java reports it.
    }
  }
}
