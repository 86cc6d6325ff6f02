package dev.reprise.formats.protobuf;

import static dev.reprise.formats.protobuf.WireTypes.EIGHT_BYTES;
import static dev.reprise.formats.protobuf.WireTypes.END_GROUP;
import static dev.reprise.formats.protobuf.WireTypes.FOUR_BYTES;
import static dev.reprise.formats.protobuf.WireTypes.START_GROUP;
import static dev.reprise.formats.protobuf.WireTypes.VARINT;
import static dev.reprise.formats.protobuf.WireTypes.WITH_LENGTH;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.json.BadLine;
import dev.reprise.types.ProtobufClasses;
import dev.reprise.types.Reflected;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a message's bytes, before any object is made of them, for what its class's parser
 * would accept and a later step could not. One thread owns each instance.
 */
public final class ProtobufScreen {
  /** How many more fields a message may have once it is decoded than it has bytes. */
  private static final int MAX_ABSENT_FIELDS = 4 << 20;

  /** What an object costs besides its fields, and what an unknown field costs, in fields. */
  private static final int OBJECT = 4;

  private static final int UNKNOWN_FIELD = 8;

  /** The parser refuses what is deeper. */
  private static final int MAX_DEPTH = 100;

  private static final class Type {
    final String name;
    final boolean isTime;
    final Map<Integer, Field> fields = new HashMap<>();

    /** The same, for the low numbers that most fields have. */
    private final @Nullable Field[] low = new Field[64];

    Type(String name) {
      this.name = name;
      this.isTime = name.equals("google.protobuf.Timestamp");
    }

    void add(int number, Field field) {
      fields.put(number, field);
      if (number < low.length) {
        low[number] = field;
      }
    }

    @Nullable Field field(int number) {
      return number < low.length ? low[number] : fields.get(number);
    }
  }

  /** {@code closed} is for an enum whose parser takes other numbers for unknown fields. */
  private record Field(
      String name,
      int wireType,
      boolean repeated,
      @Nullable Type message,
      @Nullable Set<Integer> constants,
      boolean closed) {}

  private static final Type UNKNOWN_GROUP = new Type("");

  private final Map<String, Type> types = new HashMap<>();
  private final Type root;
  private final InputUse use;
  private final ByteReader in = new ByteReader();

  /** No shorter message could be refused. */
  private final int harmlessBytes;

  private boolean refusing;
  private boolean foundUnknown;
  private long room;

  public ProtobufScreen(Class<?> type, InputUse use) {
    this.root = type(ProtobufClasses.descriptor(type));
    this.use = use;
    int widest = types.values().stream().mapToInt(it -> it.fields.size()).max().orElseThrow();
    // Each byte adds one object or one unknown field at most.
    this.harmlessBytes =
        types.values().stream().anyMatch(this::mayRefuseValues)
            ? 0
            : MAX_ABSENT_FIELDS / (OBJECT + widest + UNKNOWN_FIELD);
  }

  private boolean mayRefuseValues(Type type) {
    return type.isTime
        || use.publishedLater().contains(type.name)
        || (use.storedAtOnce()
            && type.fields.values().stream().anyMatch(it -> it.constants != null && !it.closed));
  }

  private Type type(Reflected descriptor) {
    var type = new Type(descriptor.text("getFullName"));
    Type known = types.putIfAbsent(type.name, type);
    if (known != null) {
      return known;
    }
    for (Reflected field : descriptor.list("getFields")) {
      String sort = field.text("getType");
      Set<Integer> constants =
          sort.equals("ENUM")
              ? field.get("getEnumType").list("getValues").stream()
                  .map(it -> it.number("getNumber"))
                  .collect(Collectors.toSet())
              : null;
      type.add(
          field.number("getNumber"),
          new Field(
              field.text("getName"),
              WireTypes.of(sort),
              field.is("isRepeated"),
              sort.equals("MESSAGE") || sort.equals("GROUP")
                  ? type(field.get("getMessageType"))
                  : null,
              constants,
              constants != null && isClosed(field)));
    }
    return type;
  }

  private static boolean isClosed(Reflected field) {
    try {
      return field.is("legacyEnumFieldTreatedAsClosed");
    } catch (IllegalArgumentException _) { // A library from before editions.
      return !field.get("getFile").get("toProto").text("getSyntax").equals("proto3");
    }
  }

  /** Throws {@link BadLine}, but leaves bytes that are no message to the parser. */
  public void check(Bytes message) {
    if (message.length() >= harmlessBytes) {
      scan(message, true);
    }
  }

  boolean hasUnknownFields(Bytes message) {
    scan(message, false);
    return foundUnknown;
  }

  private void scan(Bytes message, boolean refuse) {
    refusing = refuse;
    foundUnknown = false;
    room = (long) MAX_ABSENT_FIELDS + message.length();
    in.reset(message.array(), message.from(), message.to());
    try {
      fields(root, message.to(), 0);
    } catch (Malformed _) {
      // The parser says what is wrong.
    }
  }

  /** Reads up to {@code end}, or to the end of a group. */
  private void fields(Type type, int end, int depth) {
    if (depth > MAX_DEPTH) {
      throw new Malformed("it is too deep");
    }
    spend(OBJECT + type.fields.size());
    for (int previous = 0; in.position() < end; ) {
      int tag = (int) in.readVarint();
      int number = tag >>> 3;
      int wireType = tag & 7;
      if (wireType == END_GROUP) {
        return;
      } else if (number == 0) {
        throw new Malformed("no field has the number 0");
      }
      Field field = type.field(number);
      if (field != null && (field.wireType == wireType || isPacked(field, wireType))) {
        try {
          value(type, number, field, wireType, end, depth);
        } catch (BadLine e) {
          throw e.inField(field.name);
        }
      } else {
        skip(wireType, end, depth);
        spend(number == previous ? 0 : UNKNOWN_FIELD);
        unknown(type, number);
      }
      previous = number;
    }
  }

  private static boolean isPacked(Field field, int wireType) {
    return field.repeated && field.message == null && wireType == WITH_LENGTH;
  }

  private void value(Type owner, int number, Field field, int wireType, int end, int depth) {
    if (field.message != null) {
      fields(field.message, wireType == START_GROUP ? end : endOfValue(end), depth + 1);
    } else if (field.constants != null) {
      for (int last = wireType == VARINT ? in.position() + 1 : endOfValue(end);
          in.position() < last; ) {
        int constant = (int) in.readVarint();
        if (field.constants.contains(constant)) {
          continue;
        }
        if (field.closed) {
          unknown(owner, number);
        } else if (refusing && use.storedAtOnce()) {
          throw new BadLine(
              "its enum lacks the number " + constant + ". Generate it from a later .proto file");
        }
      }
    } else if (refusing && owner.isTime) {
      checkTime(field.name.equals("seconds"), in.readVarint());
    } else {
      skip(wireType, end, depth);
    }
  }

  private static void checkTime(boolean seconds, long value) {
    if (seconds
        ? value < Instant.MIN.getEpochSecond() || value > Instant.MAX.getEpochSecond()
        : (int) value < 0 || (int) value > 999_999_999) {
      throw new BadLine(value + " is out of range for a Timestamp");
    }
  }

  private void skip(int wireType, int end, int depth) {
    switch (wireType) {
      case VARINT -> in.readVarint();
      case EIGHT_BYTES -> in.skip(Long.BYTES);
      case FOUR_BYTES -> in.skip(Integer.BYTES);
      case WITH_LENGTH -> in.position(endOfValue(end));
      case START_GROUP -> fields(UNKNOWN_GROUP, end, depth + 1);
      default -> throw new Malformed("it has no such wire type");
    }
  }

  private int endOfValue(int end) {
    int length = (int) in.readVarint();
    if (length < 0 || length > end - in.position()) {
      throw new Malformed("it is cut short");
    }
    return in.position() + length;
  }

  private void unknown(Type type, int number) {
    foundUnknown = true;
    if (refusing && use.publishedLater().contains(type.name)) {
      throw new BadLine(
          "it has a field with the number %d, which the class of %s can't hold. That would be lost on the way to another operator, which publishes such messages as Protobuf. Generate the class from a later .proto file, or write that output before any keyBy or operator"
              .formatted(number, type.name));
    }
  }

  private void spend(int fields) {
    room -= fields;
    if (refusing && room < 0) {
      throw new BadLine(
          "once decoded, it would have over "
              + MAX_ABSENT_FIELDS
              + " fields more than it has bytes");
    }
  }
}
