package dev.reprise.data.json;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds a shape's member by its name in JSON, without making a string of an ASCII name. */
public final class MemberNames {
  public static final int UNKNOWN = -1;

  /** {@code head} and {@code tail} are the name's first and last eight bytes, or fewer. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(long head, long tail, int length, byte[] bytes, int member) {}

  private final List<String> names;
  private final Map<String, Integer> members = new HashMap<>();
  private final Entry[] table;
  private final FieldSpelling spelling;

  /** The name of their record, as {@link FieldSpelling#plain} gives it, or null. */
  final @Nullable String owner;

  public MemberNames(List<String> names) {
    this(names, names, null);
  }

  MemberNames(List<String> names, Shape record) {
    this(names, names, record);
  }

  /** A member answers to its JSON name and, unless that was chosen, to its Java name. */
  public MemberNames(Shape shape) {
    this(
        shape.members().stream().map(Shape.Member::jsonName).toList(),
        shape.members().stream().map(m -> m.jsonNameIsChosen() ? m.jsonName() : m.name()).toList(),
        shape.kind() == Kind.RECORD ? shape : null);
  }

  private MemberNames(List<String> names, List<String> otherSpellings, @Nullable Shape record) {
    this.owner = record == null ? null : FieldSpelling.plain(record.toString());
    this.spelling = record == null ? FieldSpelling.EXACT : new FieldSpelling(record);
    this.names = names;
    for (int i = 0; i < names.size(); i++) {
      members.put(names.get(i), i);
      members.putIfAbsent(otherSpellings.get(i), i);
    }
    table = new Entry[Integer.highestOneBit(members.size() + 1) * 16];
    members.forEach((name, member) -> {
      if (name.chars().allMatch(c -> c < 0x80)) {
        add(name.getBytes(StandardCharsets.US_ASCII), member);
      }
    });
  }

  private void add(byte[] name, int member) {
    byte[] padded = Arrays.copyOf(name, name.length + 8);
    var entry =
        new Entry(
            head(padded, 0, name.length), tail(padded, 0, name.length), name.length, name, member);
    int slot = slot(entry.head, entry.tail);
    while (table[slot] != null) {
      slot = (slot + 1) & (table.length - 1);
    }
    table[slot] = entry;
  }

  /** The other names that a record's fields go by in an object that lacks their own. */
  public FieldSpelling spelling() {
    return spelling;
  }

  int size() {
    return names.size();
  }

  String get(int member) {
    return names.get(member);
  }

  @Override
  public String toString() {
    return String.join(", ", names);
  }

  public int find(String name) {
    return members.getOrDefault(name, UNKNOWN);
  }

  /** Finds an ASCII name. The array must go on for eight bytes after it. */
  public int find(byte[] array, int offset, int length) {
    long head = head(array, offset, length);
    long tail = tail(array, offset, length);
    for (int slot = slot(head, tail); table[slot] != null; slot = (slot + 1) & (table.length - 1)) {
      Entry entry = table[slot];
      if (entry.head == head
          && entry.tail == tail
          && entry.length == length
          && (length <= 16
              || Arrays.equals(entry.bytes, 0, length, array, offset, offset + length))) {
        return entry.member;
      }
    }
    return UNKNOWN;
  }

  private int slot(long head, long tail) {
    return hash(head + 31 * tail) & (table.length - 1);
  }

  /** The best bits of a product are its highest, so they are moved to the bottom. */
  static int hash(long word) {
    return (int) Long.reverseBytes(word * 0x9E3779B97F4A7C15L);
  }

  private static long head(byte[] array, int offset, int length) {
    return LittleEndian.lowBytes(Unchecked.getLong(array, offset), length);
  }

  private static long tail(byte[] array, int offset, int length) {
    return head(array, offset + Math.max(0, length - 8), length);
  }
}
