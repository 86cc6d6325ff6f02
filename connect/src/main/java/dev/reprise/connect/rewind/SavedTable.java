package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.OutputRows;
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
 * @param others as {@link KeyedPlace#read} gave it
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

  private static String index(String pipeline, String output) {
    return Layout.tables(pipeline) + "index-" + UUID.nameUUIDFromBytes(output.getBytes(UTF_8));
  }

  /**
   * The copy in a store, if it has one of this very history. {@code uniqueName} is the pipeline's.
   */
  public static Optional<SavedTable> in(
      Store store, History history, String uniqueName, String output) throws IOException {
    String name = index(history.version().submission().name(), output);
    try {
      return Optional.of(VersionedJson.open(name, store.read(name), SavedTable.class))
          .filter(it ->
              it.pipeline.equals(uniqueName)
                  && it.commitMillis
                      == history.epoch(it.epoch).map(Epoch::commitMillis).orElse(0L));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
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
