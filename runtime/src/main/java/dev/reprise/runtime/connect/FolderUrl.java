package dev.reprise.runtime.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.net.URLDecoder;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An input folder's URL.
 *
 * @param follow {@code follow=true}: keep reading as files grow and appear, and never end
 */
public record FolderUrl(String folder, boolean follow) {
  public static FolderUrl parse(String inputUrl) {
    var options = new Options(InputUrl.parse(inputUrl).url());
    boolean follow = "true".equals(options.take("follow", "true|false", "true or false"));
    takeLost(options);
    return new FolderUrl(options.rest(), follow);
  }

  /** {@code lost=FILE,FILE}: followed files that may be missing though they were not read. */
  public static Set<String> lost(String inputUrl) {
    return takeLost(new Options(inputUrl));
  }

  private static Set<String> takeLost(Options options) {
    String files = options.take("lost", ".+", "files' names, URL-encoded, with commas between");
    return files == null
        ? Set.of()
        : Stream.of(files.split(",")).map(file -> URLDecoder.decode(file, UTF_8)).collect(toSet());
  }
}
