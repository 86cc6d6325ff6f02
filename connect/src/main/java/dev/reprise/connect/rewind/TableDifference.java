package dev.reprise.connect.rewind;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.api.Message;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that turn what a place holds into what it should, worked out in bounded memory.
 *
 * <p>A table may spell a key in another way than the pipeline did, as it does 1.5 and 1.50. So
 * deletions come first, then the rows of the table's copy, and then what was published after that.
 * The table itself then knows which of those are one key.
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
    ANY,
    /**
     * Any may have, and several may stand for one row. So all that came after the copy is written
     * again, in order.
     */
    RESPELT
  }

  void compare(Sides sides, Keys keys) throws IOException {
    compare(sides, keys, 0);
    if (keys == Keys.RESPELT) {
      sides.later.forEach(changes.later::add);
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
                    .get(
                        Math.floorMod(
                            hash.hashBytesToLong(requireNonNull(it.message().key())), SHARES))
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
    for (ByteBuffer key : all) {
      KeyValue has = held.last.get(key);
      KeyValue published = later.last.get(key);
      KeyValue wanted = published != null ? published : copied.last.get(key);
      if (wanted == null) {
        Message some = requireNonNull(has != null ? has : undone.last.get(key)).message();
        wanted = new KeyValue("", new Message(some.key(), null, List.of(), Message.NO_TIMESTAMP));
      }
      if (!Arrays.equals(wanted.message().value(), has == null ? null : has.message().value())) {
        differing++;
        deletions += wanted.deletes() ? 1 : 0;
        if (published == null) {
          (wanted.deletes() ? changes.held : changes.copied).add(wanted);
        } else if (keys != Keys.RESPELT) {
          changes.later.add(wanted);
        }
      }
    }
    return true;
  }

  /** Each key's last value in a file, until those take too much memory. */
  private final class Fold {
    final Map<ByteBuffer, KeyValue> last = new LinkedHashMap<>();
    private long bytes;

    Fold(KeyValueFile file) throws IOException {
      file.forEach(value -> {
        if (!isTooLarge()) {
          bytes += sizeOf(value) - sizeOf(last.remove(value.key()));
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
