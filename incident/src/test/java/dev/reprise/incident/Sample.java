package dev.reprise.incident;

import static java.util.stream.Collectors.toSet;

import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bulky;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.sample.Hoard;
import dev.reprise.replay.sample.Lapsing;
import dev.reprise.replay.sample.Mailed;
import dev.reprise.replay.sample.Rated;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * What a release stored, kept as a zip: a whole store, with bundles that were fetched from it under
 * {@code bundles/}. Each has three listed epochs, a fourth that is partly a gap, and a crash. Those
 * under {@code features/} have two listed epochs, a bundle of each operator, and a chain.
 */
final class Sample {
  static final Path FOLDER = Path.of("src/test/resources/samples");

  private static final String FEATURES = "features";

  /** The bundles of each sample. */
  static final Map<String, Selection> BUNDLES =
      Map.of(
          "source", new Selection.Task("in", 1, 2, 0),
          "task", new Selection.Task("ledger", 4, 4, 0),
          "window", new Selection.Key("turnover", 2, 2, "b3"),
          "key", new Selection.Key("branches", 2, 2, "busy"),
          "crash", new Selection.Crash());

  private Sample() {}

  /** The names of the samples under {@code features/}, or of the others. */
  static List<String> names(boolean features) throws IOException {
    try (var files = Files.walk(FOLDER)) {
      return files
          .filter(
              file -> Files.isRegularFile(file) && file.getParent().endsWith(FEATURES) == features)
          .map(file -> FOLDER.relativize(file).toString())
          .sorted()
          .toList();
    }
  }

  /** A copy that may be changed. */
  static Store open(String name) throws IOException {
    return open(FOLDER.resolve(name));
  }

  static Store open(Path file) throws IOException {
    var store = new MemoryStore();
    try (var zip = new ZipInputStream(Files.newInputStream(file))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        store.put(entry.getName(), ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    return store;
  }

  static Path bundle(Store sample, String name, Path dir) throws IOException {
    return Files.write(dir.resolve(name + ".bundle"), sample.read(bundleName(name)));
  }

  static List<Path> bundles(Store sample, Path dir) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Store.Listed object : sample.list("bundles/", "")) {
      files.add(
          Files.write(
              dir.resolve(Path.of(object.name()).getFileName()), sample.read(object.name())));
    }
    return files;
  }

  private static String bundleName(String name) {
    return "bundles/" + name + ".bundle";
  }

  /** Adds this release's samples. It replaces none. */
  static void record(String release) throws Exception {
    Path folder = Files.createDirectory(Files.createDirectories(FOLDER).resolve(release));
    record(folder.resolve("small.zip"), Bank.class, 2, 100, 100);
    record(folder.resolve("filtered.zip"), Bank.class, 1, 100, 22_000);
    record(folder.resolve("parts.zip"), Hoard.class, 1, 1500, 100);

    Path features = Files.createDirectory(folder.resolve(FEATURES));
    try (var run = recording(EveryOperator.class)) {
      var all = Stream.concat(Stream.of("in", "own", "limits"), EveryOperator.BY_ACCOUNT.stream());
      run.start(1, all.collect(toSet())).feed(200, 4).commit().feed(200, 4).commit();
      saveFeatures(run, "judge", features.resolve("operators.zip"));
    }
    try (var run = recording(Rated.class)) {
      run.start(1, Set.of("in", "ledger", "branches", "reminders", "turnover"));
      run.feed(40, 8).commit().feed(300, 8).commit();
      saveFeatures(run, "branches", features.resolve("effects.zip"));
    }
    try (var run = recording(Mailed.class)) {
      Set<String> all = Set.of("in", "mail", "ledger");
      Map<String, String> mail = Map.of("mail", "post://office");
      run.use(Mailed.class, mail)
          .feedLine("amount,account\n5,a0\n6,\"a,\n1\"")
          .start(1, all)
          .commit();
      run.use(Mailed.Counting.class, mail).feedLine("7,a0\n8,a2").start(1, all).commit();
      saveFeatures(run, "ledger", features.resolve("messages-upgraded.zip"));
    }
    try (var run = recording(Bulky.class)) {
      run.start(1, Set.of("in", "ledger")).feed(200, 50).commit().feed(40, 50).commit();
      saveFeatures(run, "ledger", features.resolve("large-values.zip"));
    }
    recordLapsing(features.resolve("lapsing-upgraded.zip"));
  }

  private static void recordLapsing(Path zip) throws Exception {
    try (var run = recording(Lapsing.class)) {
      Set<String> all =
          new HashSet<>(Set.of("in", "ledger", "first", "pairs", "visits", "windows"));
      run.start(1, all).feed(200, 6).commit();
      Path batch = Files.createDirectory(run.dir.resolve("batch"));
      Files.copy(run.dir.resolve("in/0.jsonl"), batch.resolve("0.jsonl"));
      all.addAll(Set.of("batch", "alarms", "lapsing"));
      run.use(Lapsing.Upgraded.class, Map.of("batch", batch.toString())).start(1, all);
      run.feed(200, 6).feed(List.of(new Bank.Payment(0, "a1", "b1", 250, 1))).commit();
      saveFeatures(run, "ledger", zip);
    }
  }

  private static Recording recording(Class<? extends Bank> code) throws IOException {
    // The manifest names this folder, so it is a relative one.
    return new Recording(Files.createTempDirectory(Path.of("target"), "sample"), 1, code);
  }

  /** The chain leads to the last output of {@code chained}. */
  private static void saveFeatures(Recording run, String chained, Path zip) throws Exception {
    Map<String, Selection> bundles = new HashMap<>();
    for (Plan.Operator operator : run.stop().history.version().plan().operators()) {
      bundles.put(operator.name(), new Selection.Task(operator.name(), 2, 2, 0));
    }
    String id =
        run.find("").stream()
            .filter(it -> it.operator().equals(chained) && it.epoch() == 2)
            .toList()
            .getLast()
            .id();
    bundles.put("chain", new Selection.Chain(id, null, Selection.Chain.Width.CHEAP));
    save(run, bundles, zip);
  }

  /** The first and third epochs have so many payments. */
  private static void record(
      Path zip, Class<? extends Bank> code, int parallelism, int first, int third)
      throws Exception {
    try (var run = recording(code).start(parallelism, Recording.ALL)) {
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
      save(run, BUNDLES, zip);
    }
  }

  private static void save(Recording run, Map<String, Selection> bundles, Path zip)
      throws Exception {
    for (var bundle : bundles.entrySet()) {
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
