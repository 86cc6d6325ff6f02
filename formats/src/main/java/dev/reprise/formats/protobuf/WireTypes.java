package dev.reprise.formats.protobuf;

/** The lowest three bits of a tag, which say how its value is laid out. */
public final class WireTypes {
  static final int VARINT = 0;
  static final int EIGHT_BYTES = 1;
  public static final int WITH_LENGTH = 2;
  static final int START_GROUP = 3;
  public static final int END_GROUP = 4;
  static final int FOUR_BYTES = 5;

  private WireTypes() {}

  public static int of(String type) {
    return switch (type) {
      case "DOUBLE", "FIXED64", "SFIXED64" -> EIGHT_BYTES;
      case "FLOAT", "FIXED32", "SFIXED32" -> FOUR_BYTES;
      case "STRING", "BYTES", "MESSAGE" -> WITH_LENGTH;
      case "GROUP" -> START_GROUP;
      default -> VARINT;
    };
  }
}
