package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.Decoder;
import dev.reprise.formats.decoding.SchemaId;
import dev.reprise.formats.protobuf.ProtobufLayout;
import dev.reprise.formats.protobuf.ProtobufNames;
import dev.reprise.formats.protobuf.ProtobufScreen;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Reads a message with its own class's parser. With a registry, its context has a line for each
 * schema in use: its id, a space, and its {@link ProtobufNames}.
 */
final class ProtobufDecoder<T> implements Decoder<T> {
  private record Names(List<String> outermost, Map<String, String> byIndexes) {}

  private final Class<T> type;
  private final MethodHandle parser;
  private final boolean registry;
  private final int rules;
  private final @Nullable ProtobufScreen screen;
  private final String outermost;
  private final String fullName;
  private final ByteReader in = new ByteReader();
  private final Map<SchemaId, Names> namesById = new HashMap<>();
  private Bytes context = Bytes.EMPTY;

  ProtobufDecoder(Class<T> type, boolean registry, @Nullable ProtobufScreen screen, int rules) {
    this.rules = rules;
    this.screen = screen;
    this.type = type;
    this.registry = registry;
    this.outermost = ProtobufLayout.path(type).getFirst().text("getName");
    this.fullName = ProtobufLayout.path(type).getLast().text("getFullName");
    try {
      Method getter = type.getMethod("parser");
      Method parse =
          getter.getReturnType().getMethod("parseFrom", byte[].class, int.class, int.class);
      parser =
          MethodHandles.lookup()
              .unreflect(parse)
              .bindTo(getter.invoke(null))
              .asType(MethodType.methodType(Object.class, byte[].class, int.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " has no parser: " + e, e);
    }
  }

  @Override
  public void context(Bytes next) {
    if (!next.equals(context)) {
      context = Bytes.of(next.toArray());
      namesById.clear();
    }
  }

  @Override
  public boolean takesIdFromHeader() {
    return registry && Rule.SCHEMA_IDS.isIn(rules);
  }

  @Override
  public T decode(Bytes bytes) {
    int from = registry ? afterPrefix(bytes) : bytes.from();
    if (screen != null) {
      screen.check(new Bytes(bytes.array(), from, bytes.to()));
    }
    try {
      return type.cast((Object) parser.invokeExact(bytes.array(), from, bytes.to() - from));
    } catch (IOException e) {
      SchemaId id = registry ? null : SchemaId.of(bytes);
      boolean prefixed = id != null && (id.guid() == null || Rule.SCHEMA_IDS.isIn(rules));
      throw new BadLine(
          "it is not a "
              + type.getSimpleName()
              + " in Protobuf: "
              + (prefixed
                  ? "it starts as a registry's messages do, so give Format.protobuf the registry's"
                      + " URL"
                  : e.getMessage()),
          e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  /** Almost any message parses as any other, so one of another type is refused here. */
  private int afterPrefix(Bytes bytes) {
    SchemaId id = AvroDecoder.schemaId(bytes, rules, "Protobuf");
    Names names = namesById.computeIfAbsent(id, this::namesOf);
    in.reset(bytes.array(), bytes.from() + id.length(), bytes.to());
    try {
      long count = in.readZigzag(); // None stands for the first message.
      if (names.byIndexes.isEmpty()) {
        checkOutermost(names.outermost, count);
      } else {
        checkFullName(names.byIndexes, count);
      }
    } catch (Malformed e) {
      throw new BadLine("it does not name one of its schema's messages: " + e.getMessage(), e);
    }
    return in.position();
  }

  private void checkFullName(Map<String, String> names, long count) {
    var indexes = new StringJoiner("/").setEmptyValue("0");
    for (long i = 0; i < count; i++) {
      indexes.add(Long.toString(in.readZigzag()));
    }
    String name = names.get(indexes.toString());
    if (name == null || count < 0) {
      throw new Malformed("its indexes lead to none");
    }
    check(name, fullName);
  }

  private void checkOutermost(List<String> names, long count) {
    check(names.get(count == 0 ? 0 : Scalars.readIndex(in, names.size())), outermost);
    for (long i = 1; i < count; i++) {
      in.readZigzag();
    }
  }

  private static void check(String name, String own) {
    if (!name.equals(own)) {
      throw new BadLine("its schema says that it is a " + name + ", not a " + own);
    }
  }

  private Names namesOf(SchemaId id) {
    String line = AvroDecoder.schemaIn(new String(context.array(), UTF_8), id, "Protobuf");
    List<String> entries = List.of(line.split(" ", -1));
    return new Names(entries, ProtobufNames.byIndexes(entries));
  }
}
