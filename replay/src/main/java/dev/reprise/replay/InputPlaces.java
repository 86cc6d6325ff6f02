package dev.reprise.replay;

import dev.reprise.connect.InputChange;
import dev.reprise.connect.UrlParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the inputs of an edited script to the places from which a bundle's records came. */
public final class InputPlaces {
  /** These say which parts of a record are read, which {@link UnrecordedNeeds} judges exactly. */
  private static final Set<String> PARTS =
      Set.of("bytes", "columns", "partitions", "place", "text");

  private InputPlaces() {}

  /**
   * For each input of a script that leads to these operators, the URL in use and the script's own,
   * as it was stored and with its path as it was written.
   */
  public static Map<String, List<String>> of(Version version, Collection<String> operators) {
    Map<String, List<String>> urls = new TreeMap<>();
    CodeFile file = version.submission().file();
    Plan plan = version.plan();
    if (file != null && file.isScript()) {
      Map<String, String> said = file.urls() == null ? Map.of() : file.urls().inputs();
      version
          .submission()
          .inputs()
          .forEach((input, url) -> {
            if (plan.isSource(input)
                && (operators.contains(input)
                    || ChainParts.feeds(plan, plan.operator(input), operators))) {
              urls.put(
                  input,
                  Stream.of(url, said.get(input), asWritten(file, input, said.get(input)))
                      .filter(Objects::nonNull)
                      .distinct()
                      .toList());
            }
          });
    }
    return urls;
  }

  private static @Nullable String asWritten(CodeFile script, String input, @Nullable String url) {
    String path = script.relative() == null ? null : script.relative().get(input);
    return path == null || url == null
        ? null
        : new UrlParts(path, UrlParts.of(url).options()).toString();
  }

  /** By input, the places of these URLs that are relative paths. */
  public static Map<String, String> relativeAmong(Map<String, String> urls) {
    Map<String, String> paths = new TreeMap<>();
    urls.forEach((input, url) -> paths.put(input, UrlParts.of(url).place()));
    paths.values().removeIf(it -> !isRelative(it));
    return paths;
  }

  private static boolean isRelative(String place) {
    return !place.matches("(?s)/.*|[\\w+.-]+:.*|.*\\x00.*");
  }

  /**
   * Refuses a script whose inputs would give other records.
   *
   * @param wanted the URLs that it gives its tables
   */
  public static void check(Path file, Map<String, String> wanted) throws CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      for (var input : bundle.inputs().entrySet()) {
        String url = wanted.get(input.getKey());
        if (url != null && input.getValue().stream().noneMatch(it -> giveTheSame(it, url))) {
          throw new CannotVerify(
              "production read %s from %s, and the bundle can't show what %s would have given. To judge the rest of this script, give that table production's place and options"
                  .formatted(input.getKey(), input.getValue().getFirst(), url));
        }
      }
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  /** A relative path is production's if its script had the same, or if it leads there from here. */
  private static boolean giveTheSame(String recorded, String wanted) {
    UrlParts was = UrlParts.of(recorded).only(it -> !PARTS.contains(it));
    UrlParts is = UrlParts.of(wanted).only(it -> !PARTS.contains(it));
    if (isRelative(is.place()) && leadToOnePlace(was.place(), is.place())) {
      is = new UrlParts(was.place(), is.options());
    }
    return is.equals(was) || InputChange.between(was.toString(), is.toString()) == InputChange.NONE;
  }

  private static boolean leadToOnePlace(String one, String other) {
    try {
      return Files.isSameFile(
          Path.of(one).toAbsolutePath().normalize(), Path.of(other).toAbsolutePath().normalize());
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }
}
