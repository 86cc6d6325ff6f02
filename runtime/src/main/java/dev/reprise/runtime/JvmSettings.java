package dev.reprise.runtime;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.connect.Connectors;
import dev.reprise.store.manifest.Submission;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The settings of this JVM that can change what ordinary Java code computes. */
public final class JvmSettings {
  private JvmSettings() {}

  static Map<String, String> of(Assignment assignment) {
    return withFolders(current(), assignment.submission());
  }

  /**
   * A log's environment, which also says which outputs can't take a line feed in a record of text.
   * It names those of every format, since a fix may change that.
   */
  public static Map<String, String> withFolders(
      Map<String, String> settings, Submission submission) {
    Map<String, String> environment = new TreeMap<>(settings);
    environment.put(
        LogHeader.FOLDERS,
        submission.outputs().entrySet().stream()
            .filter(it -> Connectors.isFolder(it.getValue()))
            .map(Map.Entry::getKey)
            .sorted()
            .collect(Collectors.joining(",")));
    return environment;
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
