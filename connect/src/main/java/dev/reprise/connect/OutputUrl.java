package dev.reprise.connect;

import dev.reprise.connect.rolling.RollingOptions;
import dev.reprise.formats.Compression;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where an output goes, and Reprise's own options for it.
 *
 * @param url without the options
 * @param atOnce {@code delivery=at-least-once}: tasks send records as they make them, and not once
 *     their epoch has committed. That gain in delay was not measured. It is off because a failure
 *     repeats records. Turn it on for a reader that can bear repeats but can't wait an epoch. See
 *     journal/kafka-clients.md.
 * @param compression {@code compression=zstd} or {@code gzip}, which only a folder has. It makes
 *     files smaller; neither that gain nor its cost in CPU was measured. It is off so that any
 *     reader can open the files. Turn it on where their room or transfer is the limit. No journal
 *     entry has its figures; journal/compressing-logs.md has zstd's on logs.
 * @param lostUntil {@code lost-until=N}: go on although the place has lost epochs up to N, of those
 *     that it got before the option was given
 */
public record OutputUrl(String url, boolean atOnce, Compression compression, long lostUntil) {
  public static OutputUrl parse(String url) {
    var options = new Options(url);
    String delivery =
        options.take("delivery", "exactly-once|at-least-once", "exactly-once or at-least-once");
    String compression =
        Connectors.isFolder(url)
            ? options.take("compression", "none|zstd|gzip", "none, zstd or gzip")
            : null;
    String lost = options.take("lost-until", "\\d{1,18}", "an epoch's number");
    return new OutputUrl(
        options.rest(),
        "at-least-once".equals(delivery),
        compression == null
            ? Compression.NONE
            : Compression.valueOf(compression.toUpperCase(Locale.ROOT)),
        lost == null ? 0 : Long.parseLong(lost));
  }

  /**
   * Whether its {@code lost-until} accepts the loss of an epoch. The option excuses one loss, so it
   * counts for nothing if it was already in the URL under which that epoch was given.
   */
  public boolean excuses(long epoch, @Nullable String givenUnder) {
    return lostUntil >= epoch && (givenUnder == null || parse(givenUnder).lostUntil != lostUntil);
  }

  /** The same URL with no {@code lost-until}. */
  public static String withoutLostUntil(String url) {
    var options = new Options(url);
    var _ = options.take("lost-until", "\\d{1,18}", "an epoch's number");
    return options.rest();
  }

  /**
   * Whether its records become files in a folder, rolling or not. Files only add records, have no
   * place for a key, and end a record of text at a line feed.
   */
  public boolean makesFiles() {
    return Connectors.isFolder(folder());
  }

  /** Whether it makes files that each cover many epochs. */
  public boolean rolls() {
    return makesFiles() && !Connectors.isFolder(url);
  }

  /** The URL of the store that has its files, if it makes any. */
  public String folder() {
    return RollingOptions.folderIn(url);
  }
}
