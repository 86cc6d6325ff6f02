package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an output's place held once it had an epoch, as a backup keeps it.
 *
 * @param pipeline its unique name
 * @param commitMillis the epoch's, which tells it from that of another history; 0 for epoch 0
 * @param others as {@link KeyedPlace#copy} gave it
 * @param copied what was read from the place, as {@link KeyValue}s
 * @param later what the pipeline committed from just before that read until the epoch
 */
public record SavedTable(
    String pipeline,
    long epoch,
    long commitMillis,
    String url,
    @Nullable OutputRows rows,
    String others,
    List<StoredObject> copied,
    List<StoredObject> later) {
  private static final int OBJECT_BYTES = 4 << 20;

  /** How each mark begins among {@code others}. */
  private static final String MARK = "{\"family\":";

  private static final ObjectReader MARKS =
      Json.MAPPER.readerFor(Stamp.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static String index(String pipeline, String output) {
    return Layout.tables(pipeline) + "index-" + UUID.nameUUIDFromBytes(output.getBytes(UTF_8));
  }

  /**
   * The copy in a store, if it has one of this very history. {@code uniqueName} is the pipeline's.
   */
  public static Optional<SavedTable> in(
      Store store, History history, String uniqueName, String output) throws IOException {
    String name = index(history.version().submission().name(), output);
    SavedTable copy;
    try {
      copy = VersionedJson.open(name, store.read(name), SavedTable.class);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    // Release 0.7.0 and earlier kept copies with a relative's rows.
    return copy.pipeline.equals(uniqueName)
            && copy.commitMillis == history.epoch(copy.epoch).map(Epoch::commitMillis).orElse(0L)
            && copy.laterRelative(history) == null
        ? Optional.of(copy)
        : Optional.empty();
  }

  /**
   * A relative whose mark shows that it wrote to the place after the copy's epoch, or null. No
   * clock is needed for the last epoch of a pipeline that has ended.
   */
  public @Nullable String laterRelative(History history) throws IOException {
    Submission own = history.version().submission();
    String family = own.ancestry() == null ? pipeline : own.ancestry().family();
    boolean last = history.ended() && epoch == history.lastEpoch();
    for (int at = others.indexOf(MARK); at >= 0; at = others.indexOf(MARK, at + 1)) {
      Stamp mark = MARKS.readValue(others.substring(at));
      if (mark.family().equals(family)
          && !mark.pipeline().equals(own.name())
          && (mark.committedMillis() > commitMillis
              || (last && Ancestry.isOfAnotherFork(mark, own)))) {
        return mark.pipeline();
      }
    }
    return null;
  }

  /** Stores values, up to their end. */
  public static List<StoredObject> store(DataInput values, Store store, String pipeline)
      throws IOException {
    List<StoredObject> objects = new ArrayList<>();
    for (KeyValue next = KeyValue.read(values); next != null; ) {
      var bytes = new ByteArrayOutputStream();
      var out = new DataOutputStream(bytes);
      for (; next != null && bytes.size() < OBJECT_BYTES; next = KeyValue.read(values)) {
        next.write(out);
      }
      KeyValue.writeEnd(out);
      byte[] content = bytes.toByteArray();
      objects.add(
          Checked.describe(
              Layout.tables(pipeline) + "rows-" + UUID.randomUUID(), ByteBuffer.wrap(content)));
      store.put(objects.getLast().name(), ByteBuffer.wrap(content));
    }
    return objects;
  }

  /** Makes it the output's copy in a store that has its objects. */
  public void list(Store store, String name, String output) throws IOException {
    store.put(index(name, output), ByteBuffer.wrap(VersionedJson.seal(this)));
  }

  public void delete(Store store, String name, String output) throws IOException {
    store.delete(index(name, output));
    for (StoredObject object : objects()) {
      store.delete(object.name());
    }
  }

  /** For a store that has been restored, where they would outlast any purge. */
  public static void deleteAll(Store store, String name) throws IOException {
    for (Store.Listed object : store.list(Layout.tables(name), "")) {
      store.delete(object.name());
    }
  }

  public List<StoredObject> objects() {
    return Stream.concat(copied.stream(), later.stream()).toList();
  }

  static void read(Store store, List<StoredObject> objects, KeyValue.Taker taker)
      throws IOException {
    for (StoredObject object : objects) {
      KeyValue.readAll(
          new DataInputStream(new ByteArrayInputStream(Checked.read(store, object))), taker);
    }
  }
}
