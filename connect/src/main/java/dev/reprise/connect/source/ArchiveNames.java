package dev.reprise.connect.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a name suggests. That decides which task speaks of a file and how, and excuses none. */
final class ArchiveNames {
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|gzip|zstd?|bz2|xz|lz4|zip|Z)$");

  /** A count or a date, at the end of a name or before its extension. */
  private static final Pattern NUMBERS = Pattern.compile("[-._][0-9][-._0-9T]*(\\.[a-zA-Z]+)?$");

  private ArchiveNames() {}

  static boolean isCompressed(String name) {
    return COMPRESSED.matcher(name).find();
  }

  static String expanded(String name) {
    return COMPRESSED.matcher(name).replaceFirst("");
  }

  /** Its last part without numbers and compression, by which release 0.7.0 knew its kind. */
  static String stemOf(String name) {
    return expanded(name.substring(name.lastIndexOf('/') + 1)).replaceAll("[-._]?[0-9]+", "");
  }

  /** Whether it is compressed, or is an input's name and a number. */
  static boolean suggestsArchive(String name, FolderLister lister) {
    return isCompressed(name) || logsOf(name, lister).stream().anyMatch(it -> it.contains("."));
  }

  /** The input's name from which this one is made by the least addition, if there is one. */
  static @Nullable String logOf(String archive, FolderLister lister, FolderListing listing) {
    List<String> logs = logsOf(archive, lister);
    return logs.stream()
        .filter(listing.inputs::containsKey)
        .findFirst()
        .orElse(logs.isEmpty() ? null : logs.getFirst());
  }

  /** Each input's name from which this one could be made. */
  static List<String> logsOf(String archive, FolderLister lister) {
    int start = archive.lastIndexOf('/') + 1;
    String plain = expanded(archive.substring(start));
    boolean compressed = isCompressed(archive);
    List<String> names = new ArrayList<>(compressed ? List.of(plain) : List.of());
    Matcher numbers = NUMBERS.matcher(plain);
    for (int at = plain.length() - 1; at > 0; at--) {
      // A plain app-2.log may well be another writer's, which the input leaves out.
      if (numbers.region(at, plain.length()).matches()
          && (compressed || numbers.group(1) == null)) {
        names.add(plain.substring(0, at) + Objects.toString(numbers.group(1), ""));
      }
    }
    List<String> logs = new ArrayList<>();
    for (String name : names) {
      for (int end = start; end > 0; end = archive.lastIndexOf('/', end - 2) + 1) {
        logs.add(archive.substring(0, end) + name);
      }
      logs.add(name);
    }
    return logs.stream().filter(lister::isInput).toList();
  }
}
