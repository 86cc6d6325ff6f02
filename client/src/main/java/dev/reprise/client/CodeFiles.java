package dev.reprise.client;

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

  /** What to tell the user if a pipeline's script is due to be compiled anew, or else null. */
  public static @Nullable String adviceOn(Submission running) {
    CodeFile file = running.file();
    return file == null || !file.dueToBeCompiled()
        ? null
        : "the script is due to be recompiled, since it lacks this release's fixes to SQL; run `reprise upgrade %s %s`"
            .formatted(running.name(), file.name());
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
