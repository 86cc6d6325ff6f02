package dev.reprise.client;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Digests of a pipeline's code. */
public final class CodeFiles {
  private CodeFiles() {}

  /** It covers the jars of the script's functions too. */
  public static CodeFile ofScript(Path script, List<Path> jars) throws IOException {
    String digest = sha256(Files.readAllBytes(script));
    for (Path jar : jars) {
      digest = sha256(Json.bytes(List.of(digest, ofJar(jar).digest())));
    }
    return CodeFile.ofScript(script.getFileName().toString(), digest);
  }

  /** The plan version by which to compile a script that is to take over a pipeline's state. */
  public static int planVersionAfter(Submission running) {
    CodeFile file = running.file();
    return PlanRule.stored(file == null ? null : file.planVersion());
  }

  /** Which fixes a pipeline's script lacks, and how to get them. It is null if there are none. */
  public static @Nullable String adviceOn(Submission running) {
    CodeFile file = running.file();
    if (file == null || !file.isScript()) {
      return null;
    }
    String upgrade = "`reprise upgrade %s %s`".formatted(running.name(), file.name());
    List<String> advice = new ArrayList<>();
    if (file.dueToBeCompiled()) {
      advice.add(
          "the script is due to be recompiled, since it lacks these fixes to SQL: %s. To get them, run %s"
              .formatted(
                  String.join("; ", LibraryFix.lackedBy(LibraryFix.Library.SQL, file.sqlEdition())),
                  upgrade));
    }
    int version = planVersionAfter(running);
    if (version < PlanRule.CURRENT) {
      advice.add(
          "the script keeps plan version %d, and so lacks these fixes: %s. To get them, begin it with `SET 'reprise.plan-version' = '%d';` and run %s, at feature level %d or later"
              .formatted(
                  version,
                  String.join("; ", PlanRule.lackedBy(version)),
                  PlanRule.CURRENT,
                  upgrade,
                  PlanRule.levelOf(PlanRule.CURRENT)));
    }
    return advice.isEmpty() ? null : String.join(". Besides, ", advice);
  }

  /** It leaves out the times and order of the entries, and Maven's notes of the build. */
  public static CodeFile ofJar(Path jar) throws IOException {
    ClusterClient.checkJar(jar);
    Map<String, String> entries = new TreeMap<>();
    try (var zip = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (!entry.isDirectory() && !entry.getName().startsWith("META-INF/maven/")) {
          try (var content = new DigestInputStream(zip.getInputStream(entry), sha256())) {
            content.transferTo(OutputStream.nullOutputStream());
            entries.put(
                entry.getName(), HexFormat.of().formatHex(content.getMessageDigest().digest()));
          }
        }
      }
    } catch (ZipException e) {
      throw new IllegalArgumentException(jar + " is not a jar: " + e.getMessage(), e);
    }
    return new CodeFile(jar.getFileName().toString(), sha256(Json.bytes(entries)));
  }

  static String sha256(byte[] bytes) {
    return HexFormat.of().formatHex(sha256().digest(bytes));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
