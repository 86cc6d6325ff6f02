package dev.reprise.replay;

import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.Temporary;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.upload.UploadQueue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A temporary folder, and the engine's own state over it. State that outgrows memory spills there,
 * so a replay never writes to the store that it reads.
 */
public final class Scratch implements Closeable {
  private static final String SPILLED = "spilled/";

  private final Temporary temporary = Temporary.folder("reprise-replay-");
  private final Path folder = temporary.path();
  private final AtomicLong names = new AtomicLong();
  private final Store production;
  private final Store both;
  private final StateEngine engine;
  private final UploadQueue queue;
  private final UploadQueue.Session uploads;

  public Scratch() throws IOException {
    this(new MemoryStore());
  }

  /** State may start from runs in {@code production}. */
  public Scratch(Store production) throws IOException {
    this.production = production;
    Files.createDirectory(folder.resolve(SPILLED));
    this.both = new Overlay(production, Stores.open(folder.toString()));
    this.engine = new StateEngine(both, null, Runtime.getRuntime().maxMemory() / 2, 0);
    this.queue = new UploadQueue(both);
    this.uploads = queue.open();
  }

  /** Reads both production's runs and those that state has written here. */
  public Store store() {
    return both;
  }

  /** Whether state wrote this run here. */
  public static boolean wrote(StoredObject run) {
    return run.name().startsWith(SPILLED);
  }

  /** A path that nothing has used. */
  public Path file(String suffix) {
    return folder.resolve(names.getAndIncrement() + suffix);
  }

  /** Copies a run here, where a look-up in it costs far less than in a distant store. */
  public Run download(Run run) throws IOException {
    StoredObject original = run.object();
    String name = SPILLED + names.getAndIncrement();
    Files.write(folder.resolve(name), Checked.read(production, original));
    return new Run(
        new StoredObject(name, original.length(), original.crc32c()),
        run.firstKeyGroup(),
        run.lastKeyGroup(),
        run.firstHash(),
        run.lastHash(),
        run.wakesFrom(),
        run.writtenMillis());
  }

  /** Deletes those of the runs that were downloaded. */
  public void release(List<Run> runs) throws IOException {
    for (Run run : runs) {
      if (run.object().name().matches(SPILLED + "[0-9]+")) { // Others are as a manifest named them.
        Files.deleteIfExists(folder.resolve(run.object().name()));
      }
    }
  }

  public KeyedState state(int keyGroups, int firstGroup, int lastGroup, List<Run> runs) {
    return engine.open(
        new StateSpec(
            keyGroups,
            firstGroup,
            lastGroup,
            runs,
            uploads,
            _ -> SPILLED + names.getAndIncrement()));
  }

  @Override
  public void close() throws IOException {
    uploads.close();
    engine.close();
    queue.close();
    temporary.close();
  }

  /** Reads production's objects and its own, and does all else in its own. */
  private record Overlay(Store production, Store own) implements Store {
    private Store holding(String name) {
      return name.startsWith(SPILLED) ? own : production;
    }

    @Override
    public String url() {
      return production.url();
    }

    @Override
    public byte[] read(String name) throws IOException {
      return holding(name).read(name);
    }

    @Override
    public int read(String name, long offset, ByteBuffer into) throws IOException {
      return holding(name).read(name, offset, into);
    }

    @Override
    public void put(String name, ByteBuffer... content) throws IOException {
      own.put(name, content);
    }

    @Override
    public boolean create(String name, byte[] content) throws IOException {
      return own.create(name, content);
    }

    @Override
    public List<Listed> list(String prefix, String startAfter) throws IOException {
      return own.list(prefix, startAfter);
    }

    @Override
    public List<String> folders(String folder) throws IOException {
      return own.folders(folder);
    }

    @Override
    public void delete(String name) throws IOException {
      own.delete(name);
    }

    @Override
    public void copy(Store source, StoredObject original, String name) throws IOException {
      own.copy(source, original, name);
    }

    @Override
    public void close() {}
  }
}
