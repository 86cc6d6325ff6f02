package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;

/** Compares a bounded folder with its plan. */
public final class OverwrittenFiles {
  private static final int PIECE_BYTES = 1 << 20;

  private OverwrittenFiles() {}

  /**
   * The cursor of a compressed file counts expanded bytes, and so can't be set against its length.
   */
  public static boolean hasMore(Source.Partition planned, Source.Cursor at, boolean ended) {
    boolean compressed =
        FileRange.of(planned) == null && InputCompression.ofName(planned.name()) != null;
    return !ended && (compressed || at.offset() != planned.end());
  }

  /**
   * What has been read of a folder.
   *
   * @param cursors the last of each history whose rows are at stake, by partition
   * @param sinceMillis a time before which none of those rows' records was read
   * @param complete whether no history that the store has lost may have read further
   */
  public record Readings(
      List<Map<String, Source.Cursor>> cursors, long sinceMillis, boolean complete) {}

  /**
   * The planned files that have gone, or may no longer have what was read. A range is named if its
   * files can't be found. An append changes nothing, if a checksum shows that it is one.
   */
  public static Set<String> among(
      List<Source.Partition> planned, Readings readings, Store folder, Predicate<String> isInput)
      throws IOException {
    var lister = new FolderLister(folder, isInput);
    FolderListing listing = lister.list(false, Set.of());
    Set<String> changed = new TreeSet<>();
    Map<String, PlannedEnd> ends = new TreeMap<>();
    Map<String, FileRange> ranges = new HashMap<>();
    for (Source.Partition partition : planned) {
      FileRange range = FileRange.of(partition);
      Map<String, PlannedEnd> files =
          range == null
              ? Map.of(partition.name(), PlannedEnd.of(partition))
              : range.membersIn(listing, lister, false);
      if (files == null || !listing.inputs.keySet().containsAll(files.keySet())) {
        changed.add(partition.name());
      } else {
        ends.putAll(files);
        if (range != null) {
          files.keySet().forEach(it -> ranges.put(it, range));
        }
      }
    }
    Parallel.map(
            Thread::startVirtualThread,
            List.copyOf(ends.keySet()),
            name -> {
              PlannedEnd end = requireNonNull(ends.get(name));
              if (end.hasMoved(end.look(folder, name))) {
                return Set.of(name);
              }
              FileRange range = ranges.get(name);
              var listed = requireNonNull(listing.inputs.get(name));
              boolean unwritten = listed.modifiedMillis() < readings.sinceMillis;
              boolean same =
                  end.coversTheFile()
                      || (range != null
                          ? unwritten || listed.modifiedMillis() <= range.newestMillis()
                          : lister.changedMillis(name, listed) < readings.sinceMillis
                              || hasWhatWasRead(folder, name, end, readings).orElse(unwritten));
              return same ? Set.<String>of() : Set.of(name);
            })
        .forEach(changed::addAll);
    return changed;
  }

  /** Empty if all checksums hold, and may not cover all that was read. Files of rows have none. */
  private static Optional<Boolean> hasWhatWasRead(
      Store folder, String name, PlannedEnd end, Readings readings) throws IOException {
    InputCompression compression = InputCompression.ofName(name);
    boolean whole = false;
    boolean allSummed = readings.complete;
    for (Map<String, Source.Cursor> cursors : readings.cursors) {
      Source.Cursor at = cursors.getOrDefault(name, Source.Cursor.START);
      if (at.offset() > 0 && ReadSoFar.isIn(at)) {
        ReadSoFar read = ReadSoFar.of(at);
        if (read.version() != FileId.hash(folder.version(name))
            && !read.isStillIn(folder, name, 0)) {
          return Optional.of(false);
        }
        whole |= read.offset() >= end.length();
      } else if (at.offset() > 0 && compression != null && at.note().matches("\\d+( \\d+)?")) {
        try (var bytes =
            new CheckedInputStream(compression.expand(stream(folder, name)), new CRC32C())) {
          bytes.skipNBytes(at.offset());
          if (bytes.getChecksum().getValue() != Long.parseLong(at.note().split(" ", 2)[0])) {
            return Optional.of(false);
          }
          whole |= bytes.read() < 0;
        } catch (EOFException | ZipException _) {
          return Optional.of(false);
        }
      } else if (at.offset() > 0) {
        allSummed = false;
      }
    }
    return whole || allSummed ? Optional.of(true) : Optional.empty();
  }

  private static InputStream stream(Store folder, String name) {
    return new BufferedInputStream(
        new InputStream() {
          private long at;

          @Override
          public int read() throws IOException {
            var one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
          }

          @Override
          public int read(byte[] into, int from, int length) throws IOException {
            int got = folder.read(name, at, ByteBuffer.wrap(into, from, length));
            at += got;
            return got == 0 && length > 0 ? -1 : got;
          }
        },
        PIECE_BYTES);
  }
}
