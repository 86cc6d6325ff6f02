package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.api.Message;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that turn what a place holds into what it should, worked out in bounded memory.
 *
 * <p>A table may take several keys for one row, as it does 1.5 and 1.50. Such a row is deleted, and
 * then gets its value in the table's copy and all that was published after that, in order. So the
 * table itself decides, as it did before, which of those hold.
 */
final class TableDifference implements Closeable {
  private static final int SHARES = 8;
  private static final int ENTRY_BYTES = 256;

  /**
   * What the place holds, what a copy of it had, what was published after the copy, and what is to
   * be undone.
   */
  record Sides(KeyValueFile held, KeyValueFile copied, KeyValueFile later, KeyValueFile undone)
      implements Closeable {
    Sides() throws IOException {
      this(new KeyValueFile(), new KeyValueFile(), new KeyValueFile(), new KeyValueFile());
    }

    private List<KeyValueFile> all() {
      return List.of(held, copied, later, undone);
    }

    @Override
    public void close() throws IOException {
      try (held;
          copied;
          undone) {
        later.close();
      }
    }
  }

  private final long mostBytes;
  private final Sides changes = new Sides();
  private long deletions;
  private long differing;

  TableDifference(long mostBytes) throws IOException {
    this.mostBytes = mostBytes;
  }

  /** How much can be told from the bytes of keys. */
  enum Keys {
    /** Only those on the side of what is undone have changed. */
    UNDONE,
    /** So may those that were there before, as by a deletion that cascades. */
    WRITTEN,
    /** Any may have changed. */
    ANY
  }

  /** Says which of a table's rows each value's key names. */
  interface Namer {
    interface Named {
      /** {@code row} is null if the table can't hold the key. */
      void take(KeyValue value, @Nullable String row) throws IOException;
    }

    /** {@code held} says that the values were read from the table. */
    void name(KeyValueFile values, boolean held, Named taker) throws IOException;
  }

  /** {@code namer} is null if the place holds every key as it is given. */
  void compare(Sides sides, Keys keys, @Nullable Namer namer) throws IOException {
    if (namer == null) {
      compare(sides, keys, 0);
      return;
    }
    try (var named = new Sides()) {
      for (int i = 0; i < sides.all().size(); i++) {
        KeyValueFile side = sides.all().get(i);
        KeyValueFile into = named.all().get(i);
        namer.name(
            side, side == sides.held || side == sides.copied, (it, row) -> into.add(it.ofRow(row)));
      }
      compare(named, keys, 0);
    }
    for (KeyValueFile side : List.of(changes.held, changes.copied)) {
      namer.name(
          side,
          false,
          (it, row) -> {
            if (!it.deletes() && !Objects.equals(row, it.row())) {
              throw new IllegalArgumentException(
                  "the table changes even a key that it already holds, so nothing can name its row "
                      + UTF_8.decode(it.spelling()));
            }
          });
    }
  }

  private void compare(Sides sides, Keys keys, int depth) throws IOException {
    if (compareIfItFits(sides, keys)) {
      return;
    }
    List<Sides> shares = new ArrayList<>();
    try {
      while (shares.size() < SHARES) {
        shares.add(new Sides());
      }
      var hash = Hashing.wyhashFinal4(depth);
      for (int i = 0; i < sides.all().size(); i++) {
        int side = i;
        sides
            .all()
            .get(side)
            .forEach(it ->
                shares
                    .get(Math.floorMod(hash.hashBytesToLong(it.key().array()), SHARES))
                    .all()
                    .get(side)
                    .add(it));
      }
      for (Sides share : shares) {
        compare(share, keys, depth + 1);
      }
    } finally {
      for (Sides share : shares) {
        share.close();
      }
    }
  }

  private boolean compareIfItFits(Sides sides, Keys keys) throws IOException {
    var held = new Fold(sides.held);
    var copied = new Fold(sides.copied);
    var later = new Fold(sides.later);
    var undone = new Fold(sides.undone);
    if (Stream.of(held, copied, later, undone).anyMatch(Fold::isTooLarge)) {
      return false;
    }
    Set<ByteBuffer> all = new LinkedHashSet<>();
    (keys == Keys.UNDONE
            ? List.of(undone)
            : List.of(keys == Keys.WRITTEN ? undone : held, copied, later))
        .forEach(it -> all.addAll(it.last.keySet()));
    Set<ByteBuffer> replayed = new HashSet<>();
    for (ByteBuffer key : all) {
      KeyValue has = held.last.get(key);
      KeyValue published = later.last.get(key);
      KeyValue wanted = published != null ? published : copied.last.get(key);
      if (has != null && has.id().equals(KeyValue.OF_A_STRANGER)) {
        continue; // Whatever the pipeline had written there, this would have replaced it.
      } else if (later.respelt.contains(key)) {
        replayed.add(key);
      } else if (Arrays.equals(valueOf(wanted), valueOf(has))
          && !hasOtherMetadata(has, wanted, undone.last.get(key))
          && !(has != null && isRespelt(has, undone))) {
        continue;
      }
      differing++;
      deletions += has != null && valueOf(wanted) == null ? 1 : 0;
      if (has != null
          && (wanted == null
              || wanted.deletes()
              || Stream.of(copied, later, undone).anyMatch(it -> isRespelt(has, it)))) {
        remove(has, undone, later);
      }
      KeyValue earlier = copied.last.get(key);
      if (valueOf(earlier) != null && (published == null || replayed.contains(key))) {
        changes.copied.add(requireNonNull(earlier));
      }
      if (published != null && !published.deletes() && !replayed.contains(key)) {
        changes.later.add(published);
      }
    }
    if (!replayed.isEmpty()) {
      sides.later.forEach(it -> {
        if (replayed.contains(it.key())) {
          changes.later.add(it);
        }
      });
    }
    return true;
  }

  private static byte @Nullable [] valueOf(@Nullable KeyValue entry) {
    return entry == null ? null : entry.message().value();
  }

  /** A timestamp counts only if a record gave it, and not the broker. A row has none. */
  private static boolean hasOtherMetadata(
      @Nullable KeyValue has, @Nullable KeyValue wanted, @Nullable KeyValue undone) {
    if (has == null || wanted == null || has.deletes()) {
      return false;
    }
    Message is = has.message();
    Message was = wanted.message();
    boolean otherTime =
        was.timestamp() >= 0
            ? is.timestamp() != was.timestamp()
            : undone != null && undone.message().timestamp() >= 0;
    return (otherTime && is.timestamp() >= 0) || !headersOf(is).equals(headersOf(was));
  }

  private static List<?> headersOf(Message message) {
    return message.headers().stream()
        .map(it -> List.of(it.name(), Optional.ofNullable(it.value()).map(ByteBuffer::wrap)))
        .toList();
  }

  /** Whether a side has the held row in another spelling. */
  private static boolean isRespelt(KeyValue has, Fold side) {
    KeyValue last = side.last.get(has.key());
    return side.respelt.contains(has.key())
        || (last != null && !last.spelling().equals(has.spelling()));
  }

  /**
   * A deletion spares a row that another spelling has written over its own, so that spelling writes
   * first. One that the pipeline has written is sure to name the row.
   */
  private void remove(KeyValue has, Fold undone, Fold later) throws IOException {
    KeyValue writer =
        Stream.of(undone.last.get(has.key()), later.last.get(has.key()))
            .filter(it -> it != null && !it.deletes())
            .findFirst()
            .orElse(has);
    if (has.row() != null) {
      changes.held.add(writer);
    }
    changes.held.add(writer.deletion());
  }

  /** Each key's last value in a file, until those take too much memory. */
  private final class Fold {
    final Map<ByteBuffer, KeyValue> last = new LinkedHashMap<>();

    /** The rows that it has in several spellings. */
    final Set<ByteBuffer> respelt = new HashSet<>();

    private long bytes;

    Fold(KeyValueFile file) throws IOException {
      file.forEach(value -> {
        if (!isTooLarge()) {
          KeyValue before = last.remove(value.key());
          if (before != null && !before.spelling().equals(value.spelling())) {
            respelt.add(value.key());
          }
          bytes += sizeOf(value) - sizeOf(before);
          last.put(value.key(), value);
        }
      });
    }

    boolean isTooLarge() {
      return bytes > mostBytes && last.size() > 1;
    }

    private static long sizeOf(@Nullable KeyValue entry) {
      byte[] value = entry == null ? null : entry.message().value();
      return entry == null
          ? 0
          : (long) ENTRY_BYTES + entry.key().remaining() + (value == null ? 0 : value.length);
    }
  }

  /** How many keys have another value than they should. */
  long differing() {
    return differing;
  }

  /** How many of those should have none. */
  long deletions() {
    return deletions;
  }

  long changes() {
    return changes.all().stream().mapToLong(KeyValueFile::count).sum();
  }

  void forEachChange(KeyValue.Taker taker) throws IOException {
    for (KeyValueFile file : changes.all()) {
      file.forEach(taker);
    }
  }

  @Override
  public void close() throws IOException {
    changes.close();
  }
}
