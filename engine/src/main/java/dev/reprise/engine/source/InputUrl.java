package dev.reprise.engine.source;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a source reads, and how: a folder's URL, whose query may also hold these options.
 *
 * @param rate {@code rate=N}: at most so many lines a second over all partitions, or 0 for no limit
 * @param follow {@code follow=true}: keep reading the files as they grow, and never end
 */
public record InputUrl(String folder, long rate, boolean follow) {
  private static final Pattern OPTION = Pattern.compile("[?&](rate|follow)=([^&/]*)(&|$)");

  public static InputUrl parse(String url) {
    long rate = 0;
    boolean follow = false;
    String folder = url;
    for (Matcher option = OPTION.matcher(folder); option.find(); option.reset(folder)) {
      String value = option.group(2);
      if (option.group(1).equals("rate") && value.matches("[1-9][0-9]{0,9}")) {
        rate = Long.parseLong(value);
      } else if (option.group(1).equals("follow") && value.matches("true|false")) {
        follow = value.equals("true");
      } else {
        throw new IllegalArgumentException(
            url + " has a bad option: rate takes lines a second, and follow takes true or false");
      }
      boolean more = !option.group(3).isEmpty();
      folder =
          folder.substring(0, option.start() + (more ? 1 : 0)) + folder.substring(option.end());
    }
    return new InputUrl(folder, rate, follow);
  }
}
