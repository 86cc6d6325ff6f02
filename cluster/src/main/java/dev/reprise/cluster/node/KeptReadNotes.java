package dev.reprise.cluster.node;

import dev.reprise.client.ReadNote;
import dev.reprise.connect.folder.OutputFolder.Progress;
import dev.reprise.host.Threads;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last {@link ReadNote} of each history that this node has led, on its own disk as {@code
 * SHELF/EPOCH-COMMITTED}. Nothing waits for the disk, and nothing stops if it fails.
 */
final class KeptReadNotes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeptReadNotes.class);
  private static final Duration KEPT = Duration.ofDays(30);

  /** A node that has just started may be there for a restore, however long it was down. */
  private static final Duration BETWEEN_SWEEPS = Duration.ofDays(1);

  private record Due(Progress note, History history) {}

  private final Duration betweenSweeps;
  private final Store disk;
  private final Secret secret;
  private final Map<UUID, Due> due = new ConcurrentHashMap<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Threads.shared("reprise-read-notes"));

  /** Each shelf's last note, whose epoch may have expired by the time that the next replaces it. */
  private final Map<UUID, String> written = new HashMap<>();

  private long sweptAt = System.nanoTime();
  private boolean failing;

  KeptReadNotes(Store disk, Secret secret) {
    this(disk, secret, BETWEEN_SWEEPS);
  }

  KeptReadNotes(Store disk, Secret secret, Duration betweenSweeps) {
    this.betweenSweeps = betweenSweeps;
    this.disk = disk;
    this.secret = secret;
  }

  /** Returns the note, sealed. */
  String keep(History history, Epoch epoch, Map<String, List<FileRead>> read) throws IOException {
    String sealed = new ReadNote(read).seal(secret);
    UUID shelf = ReadNote.shelf(history.version(epoch.attempt()).submission());
    var note = new Progress(ReadNote.NO_OUTPUT, epoch.number(), epoch.commitMillis(), sealed);
    if (due.put(shelf, new Due(note, history)) == null) {
      writer.execute(() -> write(shelf));
    }
    return sealed;
  }

  private void write(UUID shelf) {
    Due next = Objects.requireNonNull(due.remove(shelf));
    String name = name(shelf, next.note);
    try {
      disk.put(name, ByteBuffer.wrap(Json.bytes(next.note)));
      String before = written.put(shelf, name);
      for (Store.Listed other : disk.list(shelf + "/", "")) {
        String[] numbers = other.name().substring(other.name().indexOf('/') + 1).split("-", -1);
        long epoch = Long.parseLong(numbers[0]);
        if (epoch < next.note.epoch()
            && (other.name().equals(before)
                || ReadNote.isOwn(
                    ReadNote.NO_OUTPUT, epoch, Long.parseLong(numbers[1]), next.history))) {
          disk.delete(other.name());
        }
      }
      sweep();
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Can't note in {} which files were read: {}", disk.url(), e.toString());
      }
      failing = true;
    }
  }

  private static String name(UUID shelf, Progress note) {
    return shelf + "/" + note.epoch() + "-" + note.committedMillis();
  }

  private void sweep() throws IOException {
    if (System.nanoTime() - sweptAt >= betweenSweeps.toNanos()) {
      sweptAt = System.nanoTime();
      for (Store.Listed note : disk.list("", "")) {
        if (System.currentTimeMillis() - disk.modifiedMillis(note.name()) > KEPT.toMillis()) {
          disk.delete(note.name());
          written.values().remove(note.name());
        }
      }
    }
  }

  /** Answers a query if it is for notes, and returns whether it was. */
  boolean answer(byte[] query, OutputStream reply) throws IOException {
    UUID shelf = ReadNote.shelfIn(query);
    if (shelf == null) {
      return false;
    }
    reply.write(Json.bytes(new ReadNote.OnDisk(on(shelf))));
    return true;
  }

  boolean isEmpty() throws IOException {
    return disk.list("", "").isEmpty();
  }

  List<Progress> on(UUID shelf) throws IOException {
    List<Progress> notes = new ArrayList<>();
    for (Store.Listed note : disk.list(shelf + "/", "")) {
      try {
        notes.add(Json.parse(disk.read(note.name()), Progress.class));
      } catch (NoSuchFileException _) {
        // Its history has moved on.
      }
    }
    return notes;
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
