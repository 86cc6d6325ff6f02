package dev.reprise.store.manifest;

import dev.reprise.store.Store;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of a pipeline's objects. A data object's name holds its attempt and its epoch. */
public final class Layout {
  /** The length of the token of an attempt whose ids go to a client of {@code sendTo}. */
  public static final int LONG_TOKEN_DIGITS = 16;

  private static final Pattern LONG_TOKEN =
      Pattern.compile("-p\\d{6}\\.([0-9a-f]{" + LONG_TOKEN_DIGITS + "})\\.[^-]+$");

  public enum Kind {
    STATE,
    OUTPUT,
    LOG,
    CRASH,
    /** Which files of a followed folder a task has seen since the last commit. */
    SEEN
  }

  /** What the name of a data object says. */
  public record Data(String name, long attempt, long epoch, Kind kind) {}

  static final String PIPELINES = Store.PIPELINES;
  public static final int DIGITS = 10;

  private static final Pattern DATA =
      Pattern.compile("/data/(\\d{10})/(\\d{10})/(STATE|OUTPUT|LOG|CRASH|SEEN)-");

  private Layout() {}

  public static String pipeline(String name) {
    return PIPELINES + name + "/";
  }

  public static String code(String pipeline, String sha256) {
    return jars(pipeline) + sha256 + ".jar";
  }

  public static String jars(String pipeline) {
    return pipeline(pipeline) + "code/";
  }

  /** The jar's SHA-256 in such a name, less any suffix. A name that has none is returned whole. */
  public static String hashOfCode(String name) {
    return name.replaceFirst(".*/(\\p{XDigit}{64})[^/]*$", "$1");
  }

  /** Holds an object for each output folder that a leader of the pipeline has claimed. */
  public static String folders(String pipeline) {
    return pipeline(pipeline) + "folders/";
  }

  /** Holds a numbered note for each fork of the family that this pipeline began. */
  public static String forks(String pipeline) {
    return pipeline(pipeline) + "forks/";
  }

  /** Holds each {@link Footprint} of another history that has been reported. */
  public static String footprints(String pipeline) {
    return pipeline(pipeline) + "footprints/";
  }

  /** Notes of the places that its outputs left as it stepped back. */
  public static String left(String pipeline) {
    return pipeline(pipeline) + "left/";
  }

  /** Release 0.6.0's notes of the changes that put its places back, which may yet be committed. */
  public static String rewinds(String pipeline) {
    return pipeline(pipeline) + "rewinds/";
  }

  /** The copies of its outputs' tables, which only a backup keeps. */
  public static String tables(String pipeline) {
    return pipeline(pipeline) + "tables/";
  }

  /** Padding, which a leader deletes to get a change into a full store. */
  public static String reserve(String pipeline) {
    return pipeline(pipeline) + "manifest/reserve";
  }

  /** Padding, which a sink deletes to get an intent into a full store. */
  public static String intentReserve(String pipeline) {
    return reserve(pipeline) + "-for-intents";
  }

  /** Starts the names of the padding that only one kind of entry may spend. */
  public static String earmarks(String pipeline) {
    return reserve(pipeline) + "-to-";
  }

  public static String data(String pipeline) {
    return pipeline(pipeline) + "data/";
  }

  /** What the names of an attempt's objects of one epoch start with. */
  public static String data(String pipeline, long attempt, long epoch) {
    return data(pipeline) + number(attempt) + "/" + number(epoch) + "/";
  }

  /** {@code unique} must differ between any two objects of one attempt, epoch and kind. */
  public static String data(String pipeline, long attempt, long epoch, Kind kind, String unique) {
    return data(pipeline, attempt, epoch) + kind + "-" + unique;
  }

  /** Empty if the name is not a data object's. */
  public static Optional<Data> parseData(String name) {
    Matcher match = DATA.matcher(name);
    return match.find()
        ? Optional.of(
            new Data(
                name,
                Long.parseLong(match.group(1)),
                Long.parseLong(match.group(2)),
                Kind.valueOf(match.group(3))))
        : Optional.empty();
  }

  /**
   * A staged part's name, which its file has too unless that is {@linkplain PublishedFile shared}.
   * A folder's names sort by epoch.
   *
   * @param part the part's place in {@code snapshot.staged()}
   */
  public static String published(String pipeline, Epoch epoch, TaskSnapshot snapshot, int part) {
    return published(pipeline, epoch, snapshot, part, ".jsonl");
  }

  public static String published(
      String pipeline, Epoch epoch, TaskSnapshot snapshot, int part, String extension) {
    return published(
            pipeline,
            epoch.attempt(),
            epoch.token(),
            epoch.number(),
            snapshot.operator(),
            snapshot.index(),
            part)
        + extension;
  }

  /** The same, less its extension. The token keeps any other history from using the name. */
  public static String published(
      String pipeline,
      long attempt,
      @Nullable String token,
      long epoch,
      String operator,
      int task,
      int part) {
    return String.join(
        "-",
        pipeline,
        "e" + number(epoch),
        "a" + attempt,
        operator,
        "t" + task,
        "p" + number(part).substring(DIGITS - 6) + (token == null ? "" : "." + token));
  }

  /** What the ids of a route's outputs in an epoch start with. Each ends in its count from 0. */
  public static String outputIds(String operator, int task, long attempt, long epoch, int route) {
    return operator + "." + task + ".a" + attempt + ".e" + epoch + ".r" + route + ".";
  }

  /**
   * What follows the ids that a client of {@code sendTo} is given of a part's records, by which
   * they differ from those of every other pipeline and history. It is empty unless the token is
   * long, since an earlier release may have sent the same records without it.
   *
   * @param published the part's name
   */
  public static String endOfSentIds(String published) {
    Matcher token = LONG_TOKEN.matcher(published);
    return token.find() ? "-" + token.group(1) : "";
  }

  /** The attempt that some {@link #outputIds} name. */
  public static long attemptIn(String outputIds) {
    return Long.parseLong(
        outputIds, outputIds.lastIndexOf(".a") + 2, outputIds.lastIndexOf(".e"), 10);
  }

  /** Whether a file in an output folder has a name that {@link #published} gives the pipeline. */
  public static boolean isPublished(String pipeline, String file) {
    return file.matches(Pattern.quote(pipeline) + "-e\\d{10}-a\\d+-.+\\.\\w+");
  }

  /** A number that sorts as text. */
  public static String number(long number) {
    String digits = Long.toString(number);
    return "0".repeat(DIGITS - digits.length()) + digits;
  }

  /** The folder of the notes that each name a pack which a leader has begun to write again. */
  public static String erasures(String pipeline) {
    return pipeline(pipeline) + "erasures/";
  }

  /** The folder of a pipeline's {@link CorrectedIds}. */
  public static String repairs(String pipeline) {
    return pipeline(pipeline) + "repairs/";
  }
}
