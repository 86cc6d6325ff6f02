package dev.reprise.connect.rolling;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.Address;
import dev.reprise.store.Url;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the URL of a rolling folder says.
 *
 * @param folder the URL of its store
 * @param format a plug-in's format, or null for the one that the pipeline's code writes
 * @param roll how long epochs are gathered for each set of files
 * @param idColumn a column to add, with each record's id
 */
public record RollingOptions(
    String folder,
    @Nullable String format,
    List<String> partitionBy,
    Duration roll,
    long fileBytes,
    @Nullable String compression,
    @Nullable String idColumn) {
  private static final String SCHEME = "rolling";
  private static final String ON_S3 = SCHEME + "+s3";
  private static final Pattern ASKED = Pattern.compile("[?&](format|partition-by|roll|file-size)=");
  private static final Pattern OWN =
      Pattern.compile(
          "(?<=[?&])(format|partition-by|roll|file-size|compression|id-column|lost-until)=[^&]*&?");
  private static final Pattern PARTITIONS = Pattern.compile("[?&]partition-by=([^&]*)");
  private static final Duration LONGEST_ROLL = Duration.ofMinutes(10);

  /** An output folder's URL, with the scheme of a rolling folder if its options ask for one. */
  public static String withScheme(String folder) {
    if (!ASKED.matcher(folder).find()) {
      return folder;
    }
    return folder.startsWith("s3:")
        ? SCHEME + "+" + folder
        : SCHEME + "://" + folder.replaceFirst("^file:(//)?", "");
  }

  /** The URL of a rolling folder's store. Any other URL is returned as it is. */
  public static String folderIn(String url) {
    Url parts = Url.parse(url);
    if (parts == null || !isScheme(parts.scheme())) {
      return url;
    }
    return parts.scheme().equals(SCHEME)
        ? parts.place()
        : OWN.matcher(url.substring(SCHEME.length() + 1)).replaceAll("").replaceFirst("[?&]$", "");
  }

  /** The value of {@code partition-by}, if it is a rolling folder's URL that has one. */
  public static @Nullable String partitionsIn(String url) {
    Matcher option = PARTITIONS.matcher(url);
    return (option.find() && !folderIn(url).equals(url)) ? option.group(1) : null;
  }

  public static boolean isScheme(String scheme) {
    return scheme.equals(SCHEME) || scheme.equals(ON_S3);
  }

  static RollingOptions of(String scheme, Address address) {
    Map<String, String> left = new TreeMap<>(address.options());
    String columns =
        take(
            left,
            "partition-by",
            "[^,._][^,]*(,[^,._][^,]*)*",
            "columns' names, with commas between, of which none starts with . or _");
    String roll = take(left, "roll", "[0-9]{1,3}[sm]", "a time such as 30s or 5m");
    String size = take(left, "file-size", "[1-9][0-9]{0,2}m", "a size from 1m to 999m");
    String format = left.remove("format");
    String compression = left.remove("compression");
    String idColumn = left.remove("id-column");
    boolean onS3 = scheme.equals(ON_S3);
    if (!onS3 && !left.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is not an option of an output folder; give format, partition-by, roll, file-size, compression or id-column"
              .formatted(left.keySet().iterator().next()));
    }
    String query = left.entrySet().stream().map(Object::toString).collect(joining("&", "?", ""));
    return new RollingOptions(
        (onS3 ? "s3://" : "") + address.place() + (left.isEmpty() ? "" : query),
        format,
        columns == null ? List.of() : List.of(columns.split(",")),
        roll == null ? Duration.ofMinutes(1) : Duration.parse("PT" + roll),
        (size == null ? 128 : Long.parseLong(size.replace("m", ""))) << 20,
        compression,
        idColumn);
  }

  public RollingOptions {
    if (roll.compareTo(LONGEST_ROLL) > 0) {
      throw new IllegalArgumentException("roll may be 10m at most");
    }
    if (idColumn != null && format == null) {
      throw new IllegalArgumentException("id-column needs a format, such as format=parquet");
    }
    if (Set.copyOf(partitionBy).size() < partitionBy.size()) {
      throw new IllegalArgumentException("partition-by has a column twice");
    }
  }

  private static @Nullable String take(
      Map<String, String> options, String name, String form, String takes) {
    String value = options.remove(name);
    if (value != null && !value.matches(form)) {
      throw new IllegalArgumentException(
          "%s=%s is a bad option: %s takes %s".formatted(name, value, name, takes));
    }
    return value;
  }
}
