package dev.reprise.connect.source;

import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.manifest.FileRead;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stops an input of rotated logs if a file that is named like a log's archive has lines that no
 * task has read. Compression makes another file, so no id leads to those.
 *
 * <p>Each log is accounted for up to a time of writing. An archive that was written later must be a
 * log that is followed by its id, or have just the bytes that were read of one, or be a copy of the
 * present log's start.
 */
final class LogArchives {
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|gzip|zstd?|bz2|xz|lz4|zip|Z)$");

  /** A count or a date, at the end of a name or before its extension. */
  private static final Pattern NUMBERS = Pattern.compile("[-._][0-9][-._0-9T]*(\\.[a-zA-Z]+)?$");

  private static final int PIECE_BYTES = 64 << 10;

  private final FolderSource source;
  private final Ledger ledger;
  private final RecentlyDeleted deleted;
  private final Predicate<String> owns;
  private Map<String, Entry> judged = Map.of();

  /** The time for a log of which nothing is known, or 0 until the input has first been listed. */
  private long defaultMillis;

  LogArchives(
      FolderSource source,
      Ledger ledger,
      RecentlyDeleted deleted,
      Predicate<String> owns,
      List<FileRead> positions) {
    this.source = source;
    this.ledger = ledger;
    this.deleted = deleted;
    this.owns = owns;
    this.defaultMillis =
        positions.stream().mapToLong(it -> writtenAt(ReadSoFar.of(it))).max().orElse(0);
  }

  /**
   * Call it once the logs that have left in this listing are in the ledger.
   *
   * @param before the task's open files, as they were before this listing
   */
  void check(FolderListing listing, Map<String, ReadSoFar> before) throws IOException {
    Map<String, Long> accounted = new HashMap<>();
    Map<String, String> unread = new TreeMap<>();
    for (var each : listing.passedOver.entrySet()) {
      String name = each.getKey();
      Entry entry = each.getValue();
      String log = entry.equals(judged.get(name)) ? null : logOf(name, listing);
      if (log == null || !owns.test(log) || isBeingCompressed(name, listing)) {
        continue;
      }
      long until = accountedUntil(log, before.get(log), listing);
      if (entry.modifiedMillis() <= until) {
        continue;
      }
      if (until > 0 && !isKnown(entry, log, listing) && !source.lost.contains(name)) {
        Sums sums = sumsOf(name, log);
        if (sums == null) {
          continue; // It is judged again as more of it is written.
        } else if (!sums.wereRead() && !sums.startLog(log, listing)) {
          unread.put(name, sums.describe(log));
        }
      }
      accounted.merge(log, entry.modifiedMillis(), Math::max);
    }
    if (!unread.isEmpty()) {
      throw source.missing(
          List.copyOf(unread.keySet()),
          unread.values().iterator().next()
              + (unread.size() == 1 ? "" : ", as may the others that are named here"),
          "put those in a new file that is input, and move this one out of the folder");
    }

    accounted.forEach(ledger::noteArchivedUntil);
    judged = listing.passedOver;
    if (defaultMillis == 0) {
      defaultMillis =
          Stream.of(listing.inputs, listing.passedOver)
              .map(Map::values)
              .flatMap(Collection::stream)
              .mapToLong(Entry::modifiedMillis)
              .reduce(1, Math::max);
    }
  }

  private static long writtenAt(@Nullable ReadSoFar read) {
    return read == null ? 0 : read.traits().modifiedMillis();
  }

  private @Nullable ReadSoFar lastOf(String log) throws IOException {
    FileGeneration last = ledger.use(log).last();
    return last == null ? null : ReadSoFar.of(last);
  }

  private long accountedUntil(String log, @Nullable ReadSoFar open, FolderListing listing)
      throws IOException {
    // A log that was open may have just become the last, with the time that it has now.
    long seen = writtenAt(open != null ? open : lastOf(log));
    long until = Math.max(seen, ledger.archivedUntil(log));
    return until > 0 ? until : listing.inputs.containsKey(log) ? defaultMillis : 0;
  }

  /** The input's name from which this one is made by the least addition, if there is one. */
  private @Nullable String logOf(String archive, FolderListing listing) {
    int start = archive.lastIndexOf('/') + 1;
    String folder = archive.substring(0, start);
    String parent = folder.replaceFirst("[^/]+/$", "");
    String plain = COMPRESSED.matcher(archive.substring(start)).replaceFirst("");
    boolean compressed = !archive.endsWith(plain);
    List<String> names = new ArrayList<>(List.of(plain));
    Matcher numbers = NUMBERS.matcher(plain);
    for (int at = plain.length() - 1; at > 0; at--) {
      // A plain app-2.log may well be another writer's, which the input leaves out.
      if (numbers.region(at, plain.length()).matches()
          && (compressed || numbers.group(1) == null)) {
        names.add(plain.substring(0, at) + Objects.toString(numbers.group(1), ""));
      }
    }
    for (String name : names) {
      if (!listing.inputs.containsKey(folder + name) && listing.inputs.containsKey(parent + name)) {
        return parent + name;
      } else if (source.lister.isInput(folder + name)) {
        return folder + name;
      }
    }
    return null;
  }

  private static boolean isBeingCompressed(String name, FolderListing listing) {
    Matcher suffix = COMPRESSED.matcher(name);
    return suffix.find() && listing.passedOver.containsKey(name.substring(0, suffix.start()));
  }

  /** Whether it is empty, or its id accounts for it. */
  private boolean isKnown(Entry entry, String log, FolderListing listing) throws IOException {
    String lastName = ledger.nameOf(entry.id().key());
    return entry.length() == 0
        || ledger.readingOf(entry.id().key()) != null
        || (lastName != null && !lastName.equals(log))
        || listing.withId(entry.id()).stream().anyMatch(listing.inputs::containsKey);
  }

  /**
   * Null if it is cut short. One of an unknown compression is taken as it is, and matches nothing.
   */
  private @Nullable Sums sumsOf(String name, String log) throws IOException {
    List<ReadSoFar> readings =
        Stream.concat(
                Stream.ofNullable(lastOf(log)),
                deleted
                    .files()
                    .filter(it -> RotatedName.logOf(it.name()).equals(log))
                    .map(ReadSoFar::of))
            .toList();
    var sums = new Sums(readings);
    InputCompression compression = InputCompression.ofName(name);
    try (var file = Files.newInputStream(Path.of(source.folder.url(), name))) {
      try (var bytes =
          compression == null ? file : compression.expand(new BufferedInputStream(file))) {
        sums.take(bytes);
      } catch (IOException _) {
        return null;
      }
    }
    return sums;
  }

  /** An archive's checksums: of all of it, and up to where each earlier log was read. */
  private final class Sums {
    private final List<ReadSoFar> readings;
    private final NavigableMap<Long, Integer> upTo = new TreeMap<>();
    private final CRC32C crc = new CRC32C();
    private long length;

    Sums(List<ReadSoFar> readings) {
      this.readings = readings;
    }

    void take(InputStream bytes) throws IOException {
      readings.forEach(it -> upTo.put(it.offset(), 0));
      var piece = new byte[PIECE_BYTES];
      for (int got = 1; got > 0; ) {
        Long next = upTo.higherKey(length);
        got =
            bytes.readNBytes(
                piece,
                0,
                next == null ? piece.length : (int) Math.min(piece.length, next - length));
        crc.update(piece, 0, got);
        length += got;
        upTo.replace(length, (int) crc.getValue());
      }
    }

    /** How many of its first bytes are all that was read of one log. */
    long read() {
      return readings.stream()
          .filter(it -> it.offset() <= length && Objects.equals(upTo.get(it.offset()), it.crc32c()))
          .mapToLong(ReadSoFar::offset)
          .max()
          .orElse(0);
    }

    boolean wereRead() {
      return read() == length;
    }

    boolean startLog(String log, FolderListing listing) throws IOException {
      Entry now = listing.inputs.get(log);
      return now != null
          && now.length() >= length
          && new FileScan(source, log, now.length()).upTo(length).read().crc32c()
              == (int) crc.getValue();
    }

    String describe(String log) {
      return "seems to be a rotated %s, and to have lines that no task has read%s"
          .formatted(log, read() == 0 ? "" : ", after its first %d bytes".formatted(read()));
    }
  }
}
