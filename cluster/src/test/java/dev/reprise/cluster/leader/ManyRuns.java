package dev.reprise.cluster.leader;

import dev.reprise.store.Extent;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A real manifest that names runs which have no bytes, on a store that counts what it moves. */
final class ManyRuns {
  final Store objects = new MemoryStore();
  final AtomicLong bytesMoved = new AtomicLong();
  final Store store = counting();
  final FeatureLevel level = new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE);
  final Manifest manifest = new Manifest(store, "p", Runnable::run, level);

  /** By task, newest first. Each task has one key group. */
  final List<List<Run>> runs = new ArrayList<>();

  final Random random;
  History history = History.EMPTY;

  ManyRuns(int tasks, long seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    IntStream.range(0, tasks).forEach(_ -> runs.add(new ArrayList<>()));
    var operator =
        new Plan.Operator("keep", Plan.Kind.SOURCE, tasks, "", null, null, List.of(), List.of());
    var submission =
        new Submission(
            "p",
            new StoredObject("jar", 1, 1),
            Map.of(),
            Map.of(),
            Map.of(),
            8_000,
            List.of("keep"));
    append(
        new Entry.Submitted("id", submission, new Plan(tasks, List.of(operator))),
        new Entry.AttemptStarted(1, List.of("node"), ""));
  }

  private Store counting() {
    return (Store)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              Object result;
              try {
                result = method.invoke(objects, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              bytesMoved.addAndGet(
                  switch (method.getName()) {
                    case "read" -> result instanceof byte[] whole ? whole.length : (int) result;
                    case "create" -> ((byte[]) arguments[1]).length;
                    default -> 0;
                  });
              return result;
            });
  }

  /** A run of 32 MiB in the open epoch, which no other resembles more than real ones do. */
  Run newRun(int task) {
    String name =
        Layout.data(
            "p",
            history.attempt(),
            history.lastEpoch() + 1,
            Layout.Kind.STATE,
            task + "-" + HexFormat.of().toHexDigits(random.nextLong()));
    var object = new StoredObject(name, (32 << 20) + random.nextInt(1000), random.nextInt());
    return new Run(
        object,
        task,
        task,
        random.nextLong(),
        random.nextLong(),
        random.nextInt(),
        random.nextInt());
  }

  List<TaskSnapshot> snapshots() {
    return IntStream.range(0, runs.size())
        .mapToObj(task ->
            new TaskSnapshot(
                "keep",
                task,
                random.nextInt(),
                List.of(),
                List.copyOf(runs.get(task)),
                List.of(),
                random.nextInt(1 << 20),
                0,
                false))
        .toList();
  }

  /** Commits and publishes {@link #runs}, as a capture or a gap. */
  void commit(boolean captured) throws IOException {
    long epoch = history.lastEpoch() + 1;
    List<TaskLog> logs =
        IntStream.range(0, runs.size())
            .mapToObj(task ->
                new TaskLog(
                    "keep",
                    task,
                    new Extent("log-" + epoch, random.nextInt(1 << 30), 1, random.nextInt()),
                    random.nextInt(1 << 30)))
            .toList();
    append(
        new Entry.EpochCommitted(history.attempt(), epoch, epoch, snapshots()),
        captured
            ? new Entry.CaptureListed(
                history.attempt(), epoch, List.of("keep"), Map.of(), logs, List.of())
            : new Entry.Gap(epoch, Map.of()),
        new Entry.Published(epoch));
  }

  void append(Entry... entries) throws IOException {
    history =
        manifest
            .append(history, new Fence(1, 1), history.lastEpoch() + 1, List.of(entries))
            .history();
  }

  Collector collector(History of) {
    return new Collector(store, manifest, Runnable::run, of, 1);
  }
}
