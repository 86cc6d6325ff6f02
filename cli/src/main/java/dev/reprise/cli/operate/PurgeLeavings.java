package dev.reprise.cli.operate;

import dev.reprise.store.manifest.Submission;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the places beyond a purge's reach that may have its records. */
final class PurgeLeavings {
  private static final Pattern REFUSED_TO = Pattern.compile("[?&]refused-to=([^&]+)");
  private static final Pattern SET_ASIDE = Pattern.compile("[?&]refused=set-aside(&|$)");

  private PurgeLeavings() {}

  static String of(List<Submission> versions, boolean keepsState) {
    Set<String> places = new LinkedHashSet<>();
    if (keepsState) {
      places.add("the pipeline's state, and later captures if it reads that input again");
    }
    for (Submission version : versions) {
      new TreeMap<>(version.outputs())
          .forEach((output, url) -> {
            String place = url.replaceFirst("\\?.*", "");
            places.add("the output %s, at %s".formatted(output, place));
            Matcher folder = REFUSED_TO.matcher(url);
            if (folder.find()) {
              places.add(
                  "the records that %s has set aside, in %s".formatted(output, folder.group(1)));
            } else if (SET_ASIDE.matcher(url).find() && place.startsWith("postgres")) {
              places.add(
                  "the rows that %s has set aside, in reprise_refused beside %s"
                      .formatted(output, place));
            }
          });
    }
    places.add("backups, forks, fetched bundles and kept tests that were made before now");
    return "These are not purged, so erase the records there yourself if you must:\n  - "
        + String.join("\n  - ", places);
  }
}
