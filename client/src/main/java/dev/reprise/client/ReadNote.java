package dev.reprise.client;

import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.FileRead;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * How far a history had read each followed folder. It is kept in output folders and on leaders'
 * disks, which outlast a store that is restored. It is sealed, as the readers of an output must not
 * learn of the input's files.
 */
public record ReadNote(Map<String, List<FileRead>> inputs) {

  public String seal(Secret secret) throws IOException {
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var packed =
            new DeflaterInputStream(new ByteArrayInputStream(Json.bytes(this)), deflater)) {
      return Base64.getEncoder().encodeToString(secret.seal(packed.readAllBytes()));
    }
  }

  /** Throws if it is damaged, or the cluster's secret has changed. */
  public static ReadNote open(String sealed, Secret secret) throws IOException {
    byte[] packed = secret.unseal(Base64.getMimeDecoder().decode(sealed));
    try (var json = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return Json.parse(json.readAllBytes(), ReadNote.class);
    }
  }
}
