package dev.reprise.faults.check;

import static java.util.Objects.requireNonNull;

import dev.reprise.faults.rig.Place;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Checks one pipeline's manifest, output and objects all the time that it runs. */
public final class PipelineWatch implements AutoCloseable {
  private interface Poll {
    void run() throws IOException;
  }

  private static final long POLL_MILLIS = 100;
  private static final long SWEEP_MILLIS = 3_000;

  private final Map<String, Store> folders = new HashMap<>();
  private final ManifestWatch manifest;
  private final OutputWatch output;
  private final Pins pins;
  private final Findings findings;
  private final List<Thread> pollers = new ArrayList<>();
  private long nextSweep;
  private volatile boolean closed;

  /**
   * @param out holds a folder for each of {@code outputs}
   * @param consumer gets each published file's output and bytes, in the order of the commits
   */
  public PipelineWatch(
      Store store,
      String pipeline,
      Place out,
      List<String> outputs,
      BiConsumer<String, byte[]> consumer,
      Findings findings) {
    outputs.forEach(name -> folders.put(name, Stores.open(out.resolve(name).direct())));
    this.findings = findings;
    manifest = new ManifestWatch(store, pipeline, findings);
    output = new OutputWatch(folders, manifest, consumer, findings);
    pins = new Pins(store, manifest, findings);
  }

  public void start() {
    // The manifest has a thread to itself, because what it names may expire during a long listing.
    pollers.add(Thread.ofPlatform().daemon().start(() -> repeat(manifest::poll, POLL_MILLIS)));
    pollers.add(Thread.ofPlatform().daemon().start(() -> repeat(this::pollOutput, SWEEP_MILLIS)));
  }

  public ManifestWatch manifest() {
    return manifest;
  }

  public byte[] read(Commit.File file) throws IOException {
    return requireNonNull(folders.get(file.output())).read(file.name());
  }

  /** The objects in the store that nothing needs. */
  public List<String> garbage() throws IOException {
    return pins.garbage();
  }

  /** Stops watching, and makes the checks that need an ended pipeline. */
  public void finish() throws IOException, InterruptedException {
    closed = true;
    for (Thread poller : pollers) {
      poller.join();
    }
    output.finish();
    pins.check();
    manifest.finish();
  }

  private void pollOutput() throws IOException {
    boolean sweep = System.currentTimeMillis() >= nextSweep;
    output.poll(sweep);
    if (sweep) {
      manifest.checkUnchanged();
      pins.check();
      nextSweep = System.currentTimeMillis() + SWEEP_MILLIS;
    }
  }

  private void repeat(Poll poll, long longestRest) {
    while (!closed) {
      try {
        long start = System.currentTimeMillis();
        poll.run();
        // Resting in proportion keeps listings from becoming the store's main load.
        Thread.sleep(
            Math.clamp(2 * (System.currentTimeMillis() - start), POLL_MILLIS, longestRest));
      } catch (Damaged e) {
        findings.broke(Promise.FENCED, e.toString());
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (!closed) {
          findings.broke(Promise.CHECKED, manifest.pipeline() + " could not be watched: " + e);
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    folders.values().forEach(Store::close);
  }
}
