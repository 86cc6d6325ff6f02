package dev.reprise.connect.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Anchors;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Which folder a pipeline's output URL stands for.
 *
 * <p>A path can come to lead elsewhere, as when a mount drops. So the first leader to claim a
 * folder notes that in the store, and from then on only a folder that has the owner's object will
 * do. A note is the folder's URL and then, each after a NUL, the name of a directory's {@link
 * Anchors anchor} and {@link #since}. Release 0.3.0 wrote only the URL, and only once it had
 * published there.
 */
final class FolderClaim {
  static final String HIDDEN = ".reprise/";
  static final String OWNER = ".owner";
  private static final String BETWEEN = "\0";

  private final Store store;
  private final String pipeline;
  private final String note;
  private Store folder;
  private @Nullable String anchor;

  /** The pipeline's last epoch when the folder was first claimed. */
  private long since;

  /** What the store's note holds, if there is one. */
  private @Nullable String noted;

  FolderClaim(Store store, String pipeline, Store folder) {
    this.store = store;
    this.pipeline = pipeline;
    this.folder = OutputFolder.withoutLinks(folder);
    note = Layout.folders(pipeline) + UUID.nameUUIDFromBytes(folder.url().getBytes(UTF_8));
  }

  static String hidden(String pipeline) {
    return HIDDEN + pipeline + "/";
  }

  /** The way to the folder, which can't lead elsewhere once it has been taken or joined. */
  Store folder() {
    return folder;
  }

  /** Notes, once, a folder that an earlier release may have used without a note. */
  void inherit() throws IOException {
    String inherited = note + "-inherited";
    if (store.has(inherited)) {
      return;
    }
    // Release 0.1.0 left only its files.
    if (!folder.has(owner())
        && folder.list(pipeline + "-e", "").stream()
            .anyMatch(file -> Layout.isPublished(pipeline, file.name()))) {
      return;
    }
    try {
      store.create(note, folder.url().getBytes(UTF_8));
      store.put(inherited);
    } catch (StoreFull _) {
      checkThere();
    }
  }

  /** It may be repeated. */
  void take() throws IOException {
    follow();
    takeAsItIs();
  }

  void takeAsItIs() throws IOException {
    if (anchor != null && folder instanceof RenamingStore directory) {
      // Otherwise the probe's draft would change the top directory's time, which is evidence.
      folder = directory.anchoredAt(anchor);
    }
    OutputFolder.probe(folder, hidden(pipeline) + ".probe-" + UUID.randomUUID());
    if (noted == null) {
      folder.create(owner(), StoreIdentity.of(store).getBytes(UTF_8));
    }
    checkOwner();
    if (folder instanceof RenamingStore directory) {
      anchor = anchor != null ? anchor : Anchors.findOrMake(folder, hidden(pipeline));
      folder = directory.anchoredAt(anchor);
      checkThere();
    }
  }

  /** Reads the store's note, and throws if it has one that this folder does not match. */
  void follow() throws IOException {
    String found;
    try {
      found = new String(store.read(note), UTF_8);
    } catch (NoSuchFileException _) {
      return;
    }
    String[] fields = found.split(BETWEEN, -1);
    anchor = fields.length < 2 || fields[1].isEmpty() ? anchor : fields[1];
    since = fields.length < 3 ? 0 : Long.parseLong(fields[2]);
    noted = found;
    checkThere();
  }

  /** For a helper. Its copies count only if the leader finds them, so any anchor will do. */
  void join() throws IOException {
    checkOwner();
    if (folder instanceof RenamingStore directory) {
      folder =
          directory.anchoredAt(
              Anchors.find(folder, hidden(pipeline))
                  .orElseThrow(() -> new IOException(directory.url() + " has not been claimed")));
    }
  }

  /** Unless it has been claimed before, the folder has none of the epochs up to this one. */
  void begin(long lastEpoch) {
    since = noted == null ? lastEpoch : since;
  }

  /** Whether an epoch that was published at its URL must be in this folder. */
  boolean expects(long epoch) {
    return epoch > since;
  }

  /** Has the store remember the folder that was taken. A command must not: its paths may differ. */
  void note() throws IOException {
    String text = String.join(BETWEEN, folder.url(), anchor == null ? "" : anchor, "" + since);
    if (text.equals(noted)) {
      return;
    }
    try {
      if (noted != null) {
        store.put(note, ByteBuffer.wrap(text.getBytes(UTF_8)));
        noted = text;
      } else if (store.create(note, text.getBytes(UTF_8))) {
        noted = text;
      } else {
        follow();
      }
    } catch (StoreFull _) {
      // Publishing is what frees staged output, so the note waits for a later epoch.
    }
  }

  List<Footprint> footprints(String family) throws IOException {
    return FolderFootprints.in(folder, store, pipeline, family);
  }

  private void checkOwner() throws IOException {
    if (!Arrays.equals(folder.read(owner()), StoreIdentity.of(store).getBytes(UTF_8))) {
      throw new OutputFolder.Taken(folder, pipeline);
    }
  }

  private void checkThere() throws IOException {
    for (String name : new String[] {owner(), anchor}) {
      if (name != null && !folder.has(name)) {
        throw notThere(name);
      }
    }
  }

  IOException notThere(String lacked) {
    return new IOException(
        "%s lacks %s, so it is not the folder that this pipeline has published to or claimed, as when a mount drops or the nodes do not share it. Put it back. If it was emptied or replaced on purpose, delete %s in the store"
            .formatted(folder.url(), lacked, note));
  }

  private String owner() {
    return hidden(pipeline) + OWNER;
  }
}
