package dev.reprise.runtime;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.runtime.connect.Connectors;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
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

  /** A log's environment, which also says which outputs of text can't take a line feed. */
  static Map<String, String> of(Assignment assignment) {
    Map<String, String> urls = assignment.submission().outputs();
    String folders =
        assignment.plan().operators().stream()
            .flatMap(it -> it.ports().stream())
            .filter(it -> it.encoding() instanceof Encoding.Lines)
            .map(Plan.Port::target)
            .filter(it -> Connectors.isFolder(urls.getOrDefault(it, "")))
            .distinct()
            .collect(Collectors.joining(","));
    Map<String, String> settings = new TreeMap<>(current());
    if (!folders.isEmpty()) {
      settings.put(LogHeader.TEXT_FOLDERS, folders);
    }
    return settings;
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
