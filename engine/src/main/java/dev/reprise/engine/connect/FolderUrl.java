package dev.reprise.engine.connect;

/**
 * An input folder's URL.
 *
 * @param follow {@code follow=true}: keep reading as files grow and appear, and never end
 */
public record FolderUrl(String folder, boolean follow) {
  public static FolderUrl parse(String inputUrl) {
    var options = new Options(InputUrl.parse(inputUrl).url());
    boolean follow = "true".equals(options.take("follow", "true|false", "true or false"));
    return new FolderUrl(options.rest(), follow);
  }
}
