package dev.reprise.runtime;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.store.manifest.Submission;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The settings of this JVM that can change what ordinary Java code computes. */
public final class JvmSettings {
  private JvmSettings() {}

  static Map<String, String> of(Assignment assignment, int nodeToken, long stoppedMillis) {
    Map<String, String> environment = withFolders(current(), assignment.submission());
    environment.put(LogHeader.CLASSES, Integer.toString(nodeToken));
    if (stoppedMillis != 0) {
      environment.put(LogHeader.STOPPED, Long.toString(stoppedMillis));
    }
    return environment;
  }

  /**
   * A log's environment, which also says which outputs can't take a line feed in a record of text.
   * It names those of every format, since a fix may change that. It names the inputs that are files
   * too.
   */
  public static Map<String, String> withFolders(
      Map<String, String> settings, Submission submission) {
    Map<String, String> environment = new TreeMap<>(settings);
    environment.put(
        LogHeader.FOLDERS, names(submission.outputs(), url -> OutputUrl.parse(url).makesFiles()));
    environment.put(LogHeader.INPUT_FOLDERS, names(submission.inputs(), Connectors::isFolder));
    return environment;
  }

  private static String names(Map<String, String> urls, Predicate<String> chosen) {
    return urls.entrySet().stream()
        .filter(it -> chosen.test(it.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .collect(Collectors.joining(","));
  }

  public static Map<String, String> current() {
    String engine = JvmSettings.class.getPackage().getImplementationVersion();
    return Map.of(
        "engine", Objects.requireNonNullElse(engine, "development"),
        "java", Runtime.version().toString(),
        "arch", System.getProperty("os.arch"),
        "zone", ZoneId.systemDefault().getId(),
        "tzdata", ZoneRulesProvider.getVersions("UTC").lastKey(),
        "locale", Locale.getDefault().toLanguageTag(),
        "charset", Charset.defaultCharset().name());
  }
}
