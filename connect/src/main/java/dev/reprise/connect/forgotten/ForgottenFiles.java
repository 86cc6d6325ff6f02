package dev.reprise.connect.forgotten;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.reprise.connect.forgotten.Digests.Digest;
import dev.reprise.data.record.Keys;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Uploads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A digest of each file that one task's names have had, and that was read, deleted and forgotten.
 * Only its name and its bytes can tell such a file from a new one, so none is ever dropped.
 *
 * <p>They are kept as keyed state is: in a few immutable objects, which snapshots name. Pages of
 * like size are merged, so an epoch mostly writes little more than its own digests.
 */
public final class ForgottenFiles {
  /** A page of this many digests, which is a megabyte, is not merged again. */
  private static final int FULL_PAGE = 1 << 16;

  private static final int PIECE_BYTES = 1 << 20;

  /** {@code stored} is null until a snapshot needs it. */
  private record Page(Digests digests, @Nullable CompletableFuture<StoredObject> stored) {}

  private final Store store;
  private final Uploads uploads;
  private final Supplier<String> names;
  private final List<Page> pages = new ArrayList<>();

  /** {@code names} gives a new name for an object of the open epoch's state. */
  public ForgottenFiles(Store store, Uploads uploads, Supplier<String> names) {
    this.store = store;
    this.uploads = uploads;
    this.names = names;
  }

  /**
   * Takes its share from the snapshots of all the input's tasks, however many there were.
   *
   * @param mayOwn whether the task may own a name that has this {@code hashCode}
   */
  public void restore(List<TaskSnapshot> snapshots, IntPredicate mayOwn) throws IOException {
    List<StoredObject> objects =
        snapshots.stream()
            .flatMap(task -> task.forgotten().stream())
            .distinct()
            .sorted(comparingLong(StoredObject::length).reversed())
            .toList();
    for (StoredObject object : objects) {
      var all = new Digests(Checked.read(store, object));
      Digests own = all.only(it -> mayOwn.test(it.name()) && !has(it));
      if (own.size() > 0) {
        boolean whole = own.size() == all.size();
        push(new Page(own, whole ? CompletableFuture.completedFuture(object) : null));
      }
    }
  }

  /** Tests names as {@link #mayHave} does, for all of these tasks. */
  public static Predicate<String> names(Store store, List<TaskSnapshot> snapshots)
      throws IOException {
    List<Digests> pages = new ArrayList<>();
    for (TaskSnapshot task : snapshots) {
      for (StoredObject object : task.forgotten()) {
        pages.add(new Digests(Checked.read(store, object)));
      }
    }
    return name -> pages.stream().anyMatch(it -> it.named(name.hashCode()).findAny().isPresent());
  }

  /** Notes that so many of a file's first bytes were read, with that checksum. */
  public void add(String name, long length, int crc32c) {
    push(new Page(Digests.of(List.of(digest(name, length, crc32c))), null));
  }

  private void push(Page page) {
    while (!pages.isEmpty()
        && pages.getLast().digests.size() < Math.min(2 * page.digests.size(), FULL_PAGE)) {
      page = new Page(pages.removeLast().digests.plus(page.digests), null);
    }
    pages.add(page);
  }

  private static Digest digest(String name, long length, int crc32c) {
    byte[] bytes = name.getBytes(UTF_8);
    return new Digest(name.hashCode(), (int) Keys.hash(bytes, 0, bytes.length) ^ crc32c, length);
  }

  private Stream<Digest> named(int name) {
    return pages.stream().flatMap(page -> page.digests.named(name));
  }

  private boolean has(Digest digest) {
    return named(digest.name()).anyMatch(digest::equals);
  }

  /** False for nearly every name that no forgotten file had, and never for one that did. */
  public boolean mayHave(String name) {
    return named(name.hashCode()).findAny().isPresent();
  }

  /** How much of a file of this length is all that was read of one that had its name, or 0. */
  public long knownStartOf(Store folder, String name, long length) throws IOException {
    var crc = new CRC32C();
    long at = 0;
    long known = 0;
    for (Digest old :
        named(name.hashCode())
            .filter(it -> it.length() <= length)
            .sorted(comparingLong(Digest::length))
            .toList()) {
      while (at < old.length()) {
        var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, old.length() - at));
        crc.update(piece.array(), 0, folder.read(name, at, piece));
        at += piece.capacity();
      }
      if (old.equals(digest(name, at, (int) crc.getValue()))) {
        known = at;
      }
    }
    return known;
  }

  /** The objects for the snapshot of the epoch that is ending, once they are durable. */
  public CompletableFuture<List<StoredObject>> save() {
    pages.replaceAll(page ->
        page.stored != null
            ? page
            : new Page(
                page.digests,
                uploads.put(Uploads.Priority.CHECKPOINT, names.get(), page.digests.stored())));
    var objects = pages.stream().map(page -> requireNonNull(page.stored)).toList();
    return CompletableFuture.allOf(objects.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> objects.stream().map(CompletableFuture::join).toList());
  }
}
