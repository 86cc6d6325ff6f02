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
import java.util.List;
import java.util.Map;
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

  /** What the place holds, what a copy of it had, and what was published after the copy. */
  record Sides(KeyValueFile held, KeyValueFile copied, KeyValueFile later) implements Closeable {
    Sides() throws IOException {
      this(new KeyValueFile(), new KeyValueFile(), new KeyValueFile());
    }

    private List<KeyValueFile> all() {
      return List.of(held, copied, later);
    }

    @Override
    public void close() throws IOException {
      try (held;
          copied) {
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

  /**
   * With {@code respelt}, all the later values are among the changes, since any may have a copied
   * row's key.
   */
  void compare(Sides sides, boolean respelt) throws IOException {
    compare(sides, respelt, 0);
  }

  private void compare(Sides sides, boolean respelt, int depth) throws IOException {
    if (compareIfItFits(sides, respelt)) {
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
        compare(share, respelt, depth + 1);
      }
    } finally {
      for (Sides share : shares) {
        share.close();
      }
    }
  }

  private boolean compareIfItFits(Sides sides, boolean respelt) throws IOException {
    var held = new Fold(sides.held);
    var copied = new Fold(sides.copied);
    var later = new Fold(sides.later);
    if (held.isTooLarge() || copied.isTooLarge() || later.isTooLarge()) {
      return false;
    }
    for (KeyValue has : held.last.values()) {
      if (!has.deletes()
          && !copied.last.containsKey(has.key())
          && !later.last.containsKey(has.key())) {
        want(
            new KeyValue(
                "", new Message(has.message().key(), null, List.of(), Message.NO_TIMESTAMP)),
            held,
            false,
            changes.held);
      }
    }
    for (KeyValue had : copied.last.values()) {
      if (!later.last.containsKey(had.key())) {
        want(had, held, false, changes.copied);
      }
    }
    for (KeyValue published : later.last.values()) {
      want(published, held, respelt, changes.later);
    }
    return true;
  }

  private void want(KeyValue wanted, Fold held, boolean anyway, KeyValueFile to)
      throws IOException {
    KeyValue has = held.last.get(wanted.key());
    boolean differs =
        !Arrays.equals(wanted.message().value(), has == null ? null : has.message().value());
    differing += differs ? 1 : 0;
    deletions += differs && wanted.deletes() ? 1 : 0;
    if (differs || anyway) {
      to.add(wanted);
    }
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
