package dev.reprise.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.reprise.connect.rolling.FileFormats;
import dev.reprise.connect.source.FileAnswers;
import dev.reprise.connect.source.FileAnswers.Feed;
import dev.reprise.connect.source.FileAnswers.Replaced;
import dev.reprise.connect.source.FileChoices;
import dev.reprise.host.Durations;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Gate;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An input folder's URL.
 *
 * @param follow {@code follow=true}: keep reading as files grow and appear, and never end
 */
public record FolderUrl(String folder, boolean follow) {
  private static final Pattern ANY_FOLDERS = Pattern.compile("(?<=^|[/{,])\\*\\*/");
  private static final Pattern STANDING_ANSWERS = Pattern.compile("[?&](replaced|copies|others)=");
  private static final int MOST_PIECES = 8;
  private static final String PUT_BACK = "put-back";
  private static final String NEW = "new.";
  private static final String REPEAT = "repeat.";

  public static FolderUrl parse(String inputUrl) {
    var options = new Options(InputUrl.parse(inputUrl).url());
    boolean follow = "true".equals(options.take("follow", "true|false", "true or false"));
    takeLost(options);
    takeAnswers(options);
    takeChoices(options, FileChoices.NONE.formats());
    return new FolderUrl(options.rest(), follow);
  }

  static FileChoices choices(String inputUrl, FileFormats formats) {
    return takeChoices(new Options(inputUrl), formats);
  }

  /**
   * {@code ordered=true} lets windows close while a very large folder is read. It is off because
   * files that overlap in time would give late records. Turn it on if the files' names follow time
   * (journal/lake.md).
   */
  private static FileChoices takeChoices(Options options, FileFormats formats) {
    return new FileChoices(
        formats,
        options.take("format", "\\w+", "a name such as parquet"),
        takeNames(options, "columns"),
        Objects.requireNonNullElse(takeNames(options, "text"), Set.of()),
        Objects.requireNonNullElse(takeNames(options, "bytes"), Set.of()),
        "true".equals(options.take("ordered", "true|false", "true or false")),
        "true".equals(options.take("serial", "true|false", "true or false")),
        options.take("partitions", "headers", "headers") != null,
        Durations.parse(
            Objects.requireNonNullElse(
                options.take("every", InputUrl.TIME, "a time such as 30s or 10m"), "0s")),
        takePattern(options));
  }

  /** Refuses the options that a node of a release before that feature level would not know. */
  public static void checkKnownAt(int level, String inputUrl) {
    if (!Gate.DECLARED_FEEDS.isOpenAt(level)
        && (answers(inputUrl).feed() == Feed.LOGS
            || !choices(inputUrl, FileChoices.NONE.formats()).every().isZero())) {
      throw new IllegalArgumentException(
          "repeats=rotated and every= need feature level %d. Once every node runs this release, run `reprise level --raise %1$d`"
              .formatted(Gate.DECLARED_FEEDS.level()));
    }
    if (!Gate.ACCOUNTED_FILES.isOpenAt(level) && STANDING_ANSWERS.matcher(inputUrl).find()) {
      throw new IllegalArgumentException(
          "replaced=, copies= and others= need feature level %d. Once every node runs this release, run `reprise level --raise %1$d`"
              .formatted(Gate.ACCOUNTED_FILES.level()));
    }
  }

  private static @Nullable Set<String> takeNames(Options options, String option) {
    String names = options.take(option, ".+", "columns' names, with commas between");
    return names == null
        ? null
        : Stream.of(names.split(","))
            .map(it -> URLDecoder.decode(it.replace("+", "%2B"), UTF_8))
            .collect(toSet());
  }

  /** The inputs that are followed folders. */
  public static Set<String> followed(Map<String, String> inputs) {
    return inputs.keySet().stream()
        .filter(it -> isFollowed(requireNonNull(inputs.get(it))))
        .collect(Collectors.toSet());
  }

  static boolean isFollowed(String url) {
    return Connectors.isFolder(url) && parse(url).follow;
  }

  /** Whether two inputs read one folder, however it is spelt, and on whichever server. */
  static boolean isSameFolder(String url, String other) {
    return Connectors.isFolder(other) && parse(url).place().equals(parse(other).place());
  }

  private String place() {
    if (folder.startsWith("s3:")) {
      return folder.replaceFirst("/*(\\?.*)?$", "");
    }
    try (Store store = Stores.open(folder)) {
      Path path = Path.of(store.url());
      return (Files.exists(path) ? path.toRealPath() : path.normalize()).toString();
    } catch (IOException _) {
      return folder;
    }
  }

  /** {@code lost=FILE,FILE}: followed files that may be missing though they were not read. */
  public static Set<String> lost(String inputUrl) {
    return takeLost(new Options(inputUrl));
  }

  /**
   * {@code answered=}, which {@code reprise answer} writes, and {@code repeats=new} or {@code
   * rotated}, which spare a feed those questions. They are off because a file that is put back
   * would be read twice. Give one if names are used again, by batches or by logs
   * (journal/file-ledger.md).
   */
  public static FileAnswers answers(String inputUrl) {
    return takeAnswers(new Options(inputUrl));
  }

  private static FileAnswers takeAnswers(Options options) {
    Feed feed =
        switch (options.take("repeats", "ask|new|rotated", "ask, new or rotated")) {
          case "new" -> Feed.BATCHES;
          case "rotated" -> Feed.LOGS;
          case null, default -> Feed.UNDECLARED;
        };
    List<String> given = takeAnswered(options);
    Function<String, Set<String>> questions =
        answer ->
            given.stream()
                .filter(it -> it.startsWith(answer))
                .map(it -> it.substring(answer.length()))
                .collect(toSet());
    return new FileAnswers(
        feed,
        questions.apply(NEW),
        questions.apply(REPEAT),
        takeFiles(options, PUT_BACK),
        Replaced.valueOf(
            Objects.requireNonNullElse(
                    options.take("replaced", "ask|grown|new", "ask, grown or new"), "ask")
                .toUpperCase(Locale.ROOT)),
        "new".equals(options.take("copies", "ask|new", "ask or new")),
        takeOthers(options));
  }

  private static Predicate<String> takeOthers(Options options) {
    String pattern = options.takeWithSlashes("others", ".+", "a pattern such as *.{lock,pid}");
    return pattern == null ? _ -> false : glob("others", pattern);
  }

  private static List<String> takeAnswered(Options options) {
    String all = options.take("answered", "[0-9a-z.,]+", "what `reprise answer` gives it");
    return all == null ? List.of() : List.of(all.split(","));
  }

  /** The URL with just these questions answered, of which there must be one at least. */
  public static String withAnswered(String inputUrl, Set<String> fresh, Set<String> repeats) {
    var options = new Options(inputUrl);
    takeAnswered(options);
    String rest = options.rest();
    return Stream.concat(fresh.stream().map(NEW::concat), repeats.stream().map(REPEAT::concat))
        .sorted()
        .collect(
            Collectors.joining(",", rest + (rest.contains("?") ? "&" : "?") + "answered=", ""));
  }

  /** What a later version inherits. A followed folder's names may by then be other files'. */
  public static String withoutLapsed(String inputUrl) {
    var options = new Options(inputUrl);
    takeLost(options);
    takeFiles(options, PUT_BACK);
    return parse(inputUrl).follow ? options.rest() : inputUrl;
  }

  /**
   * {@code files=GLOB}: which files are input, by their own names, or their paths if it has a
   * slash.
   */
  public static Predicate<String> files(String inputUrl) {
    String pattern = pattern(inputUrl);
    return pattern.isEmpty() ? _ -> true : glob("files", pattern);
  }

  private static Predicate<String> glob(String option, String pattern) {
    List<PathMatcher> globs;
    try {
      globs =
          withoutFolders(option, pattern)
              .map(each -> FileSystems.getDefault().getPathMatcher("glob:" + each))
              .toList();
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "%s=%s is a bad option: %s".formatted(option, pattern, e.getDescription()), e);
    }
    return name -> {
      Path path = Path.of(pattern.contains("/") ? name : name.substring(name.lastIndexOf('/') + 1));
      return globs.stream().anyMatch(glob -> glob.matches(path));
    };
  }

  /**
   * The pattern with and without each of its parts that stand for any folders. In Java's globs such
   * a part needs at least one, and in everyone else's it does not.
   */
  private static Stream<String> withoutFolders(String option, String pattern) {
    List<String> forms = List.of("");
    String[] pieces = ANY_FOLDERS.split(pattern, -1);
    if (pieces.length > MOST_PIECES) {
      throw new IllegalArgumentException(option + "=" + pattern + " has too many **/");
    }
    for (int i = 0; i < pieces.length - 1; i++) {
      String piece = pieces[i];
      forms = forms.stream().flatMap(it -> Stream.of(it + piece, it + piece + "**/")).toList();
    }
    return forms.stream().map(it -> it + pieces[pieces.length - 1]);
  }

  /** Empty if there is none. */
  public static String pattern(String inputUrl) {
    return takePattern(new Options(inputUrl));
  }

  private static String takePattern(Options options) {
    return Objects.requireNonNullElse(
        options.takeWithSlashes("files", ".+", "a pattern such as *.csv"), "");
  }

  private static Set<String> takeLost(Options options) {
    return takeFiles(options, "lost");
  }

  private static Set<String> takeFiles(Options options, String option) {
    String files = options.take(option, ".+", "files' names, URL-encoded, with commas between");
    return files == null
        ? Set.of()
        : Stream.of(files.split(",")).map(file -> URLDecoder.decode(file, UTF_8)).collect(toSet());
  }
}
