package dev.reprise.runtime;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The settings of this JVM that can change what ordinary Java code computes. */
public final class JvmSettings {
  private JvmSettings() {}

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
