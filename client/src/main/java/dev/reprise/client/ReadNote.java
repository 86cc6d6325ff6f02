package dev.reprise.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a history had read each followed folder. It is kept in output folders and on leaders'
 * disks, which outlast a store that is restored. It is sealed, as the readers of an output must not
 * learn of the input's files.
 */
public record ReadNote(Map<String, List<FileRead>> inputs) {
  /** What a node's note has in place of an output's name. */
  public static final String NO_OUTPUT = "";

  /** No other kind of query starts with it. */
  private static final char MARK = '!';

  /** A node's reply to a {@link #query}. */
  public record OnDisk(List<OutputFolder.Progress> notes) {}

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

  /** Where a node keeps a pipeline's notes. */
  public static UUID shelf(Submission of) {
    String key = of.name() + "/" + of.id();
    return UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }

  static byte[] query(UUID shelf) {
    return (MARK + shelf.toString()).getBytes(US_ASCII);
  }

  /** The shelf that a query asks for, or null if it is of another kind. */
  public static @Nullable UUID shelfIn(byte[] query) {
    return query.length > 0 && query[0] == MARK
        ? UUID.fromString(new String(query, 1, query.length - 1, US_ASCII))
        : null;
  }

  /** Whether the numbers alone show that a node's note is another history's. */
  public static boolean isSurelyLost(OutputFolder.Progress note, History history) {
    return history
        .epoch(note.epoch())
        .map(it -> it.commitMillis() != note.committedMillis())
        .orElse(note.epoch() > history.lastEpoch());
  }

  /** Whether this history has committed since the note's epoch did. */
  public static boolean isOvertaken(OutputFolder.Progress note, History history) {
    return note.committedMillis()
        <= history.epoch(history.lastEpoch()).map(Epoch::commitMillis).orElse(0L);
  }

  /** The empty object which says that the store has been told of a node's note. */
  public static String told(OutputFolder.Progress note, History history) {
    return Layout.told(history.version().submission().name(), note.epoch(), note.committedMillis());
  }

  /** Whether a note is of this history, which must have been read after it was written. */
  public static boolean isOwn(String output, long epoch, long committedMillis, History history) {
    // Epochs that have no output pass while another history's output is still unnoticed.
    long last =
        output.equals(NO_OUTPUT)
            ? history.deliveries().lastFor(output, Set.of())
            : history.deliveries().of(output).epoch();
    return history
        .epoch(epoch)
        .map(it -> it.commitMillis() == committedMillis)
        .orElse(epoch <= last);
  }
}
