package dev.reprise.client;

import dev.reprise.store.Json;
import dev.reprise.store.manifest.CodeFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Digests of a pipeline's code. */
public final class CodeFiles {
  private CodeFiles() {}

  public static CodeFile ofScript(Path script) throws IOException {
    return new CodeFile(script.getFileName().toString(), sha256(Files.readAllBytes(script)));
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
