package dev.reprise.replay;

import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Hoard;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Hold;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * What a release stored, kept as a zip: a whole store, with bundles that were fetched from it under
 * {@code bundles/}. Each has three listed epochs, a fourth that is partly a gap, and a crash.
 */
final class Sample {
  static final Path FOLDER = Path.of("src/test/resources/samples");

  /** The bundles of each sample. */
  static final Map<String, Selection> BUNDLES =
      Map.of(
          "source", new Selection.Task("in", 1, 2, 0),
          "task", new Selection.Task("ledger", 4, 4, 0),
          "window", new Selection.Key("turnover", 2, 2, "b3"),
          "key", new Selection.Key("branches", 2, 2, "busy"),
          "crash", new Selection.Crash());

  private Sample() {}

  /** A copy that may be changed. */
  static Store open(String name) throws IOException {
    var store = new MemoryStore();
    try (var zip = new ZipInputStream(Files.newInputStream(FOLDER.resolve(name)))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        store.put(entry.getName(), ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    return store;
  }

  static Path bundle(Store sample, String name, Path dir) throws IOException {
    return Files.write(dir.resolve(name + ".bundle"), sample.read(bundleName(name)));
  }

  private static String bundleName(String name) {
    return "bundles/" + name + ".bundle";
  }

  /** Adds this release's samples. It replaces none. */
  static void record(String release) throws Exception {
    Path folder = Files.createDirectory(Files.createDirectories(FOLDER).resolve(release));
    record(folder.resolve("small.zip"), Bank.class, 2, 100, 100);
    record(folder.resolve("filtered.zip"), Bank.class, 1, 100, 7000);
    record(folder.resolve("parts.zip"), Hoard.class, 1, 1500, 100);
  }

  /** The first and third epochs have so many payments. */
  private static void record(
      Path zip, Class<? extends Bank> code, int parallelism, int first, int third)
      throws Exception {
    // The manifest names this folder, so it is a relative one.
    Path dir = Files.createTempDirectory(Path.of("target"), "sample");
    try (var run = new Recording(dir, 1, code).start(parallelism, Recording.ALL)) {
      run.feed(first, 20).commit();
      run.append(new Entry.Held(new Hold(0, 1, Long.MAX_VALUE)));
      run.manifest.summarise(run.history);
      run.manifest.trim(run.history.change(), run.history);
      run.feed(300, 20).commit();
      // A source with a backlog leaves the filters out.
      for (int fed = 0; fed < third; fed += 100) {
        run.pause().feed(100, 20);
      }
      run.commit();
      run.start(parallelism, Set.of("in", "ledger")).feed(50, 20).commit();
      run.feed(List.of(new Bank.Payment(0, "a1", "b1", 0, Bank.POISON))).awaitCrash().stop();
      for (var bundle : BUNDLES.entrySet()) {
        byte[] bytes = Files.readAllBytes(run.fetch(bundle.getValue()));
        run.store.put(bundleName(bundle.getKey()), ByteBuffer.wrap(bytes));
      }
      try (var out = new ZipOutputStream(Files.newOutputStream(zip))) {
        for (Store.Listed object : run.store.list("", "")) {
          out.putNextEntry(new ZipEntry(object.name()));
          out.write(run.store.read(object.name()));
        }
      }
    }
  }
}
