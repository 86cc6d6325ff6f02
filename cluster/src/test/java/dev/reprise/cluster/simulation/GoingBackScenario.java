package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.api.Message;
import dev.reprise.connect.sink.RewindPart;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One seed's run of a pipeline that steps back, is forked, repaired, purged and restored under
 * random faults, while its {@link LossyTable} may lose commits. In the end the table must hold just
 * what the surviving history wrote, or else the output must have stopped. Without a loss, it may
 * not stop. The user here does what a command does, and may be slow between any two steps of that.
 */
final class GoingBackScenario {
  private static final int STEPS = 6;
  private static final String LOST = "had confirmed";

  /** A history, and the rows that it had written. */
  private record Past(History history, Set<String> rows) {}

  private final World world;
  private final Timeline time;
  private final LossyTable table = new LossyTable();
  private final boolean loses;
  private String name = "first";
  private boolean lost;
  private int requests;

  /** What the surviving history has committed. */
  private Set<String> surviving = new TreeSet<>();

  private final List<Past> pasts = new ArrayList<>();

  /** What survives if a request lands, by its id. */
  private final Map<String, Set<String>> outcomes = new HashMap<>();

  private GoingBackScenario(long seed) {
    var shape = new SplittableRandom(~seed);
    world = new World(seed, shape.nextInt(1, 5), shape.nextBoolean() ? 0 : 2_000);
    world.table = table;
    time = world.time;
    loses = shape.nextBoolean();
    table.beforeFirstCommit = () -> mayFailOver(0.3);
  }

  /** As {@link Scenario#run(long)}. */
  static World run(long seed) {
    var scenario = new GoingBackScenario(seed);
    return Scenario.explaining(seed, scenario.world, scenario::run);
  }

  private void run() {
    var retention = new Retention(time.between(5_000, 60_000), Retention.NO_BUDGET);
    Request.Submit first =
        World.submission(
            name,
            time.random.nextInt(1, 4),
            Rig.ENDLESS,
            time.between(300, 2_000),
            World.OPERATORS,
            retention);
    watch();
    world.call(new Request.Submit(first.id(), renamed(first.submission()), first.plan()));
    time.run(4_000);
    var faults = new Faults(world, false);
    world.side.flakiness = time.chance(0.5) ? 0.1 : 0;
    World.Backup backup = world.backUp(name);
    var backedUp = new Past(history(), Set.copyOf(surviving));
    for (int step = 0; step < STEPS && !history().ended(); step++) {

      pass();
      try {
        switch (time.random.nextInt(6)) {
          case 0, 1 -> stepBack();
          case 2 -> fork();
          case 3 -> repair();
          case 4 -> world.ask(new Request.Purge(name, 0, world.earliestClock()), _ -> {});
          default -> {
            if (backup != null && backup.pipeline().equals(name) && step < 3) {
              restore(backup, backedUp);
              backup = null;
            }
          }
        }
      } catch (IOException e) {
        time.note("the command fails:", e);
      }
      if (history().stopped()) {
        switchTo(false);
      }
    }
    pass();
    faults.stop();
    world.side.flakiness = 0;
    judge();
  }

  private void judge() {
    // A pipeline that was cancelled for a fork that failed has nothing more to notice a loss by.
    if (history().ended()) {
      return;
    }
    long epoch = history().lastEpoch();

    check(
        time.runUntil(() -> history().published() > epoch, 200_000) || problem().contains(LOST),
        "a pipeline goes on once faults stop",
        name);
    switchTo(true);
    if (history().published() < history().lastEpoch()) {
      time.run(100_000);
    }
    if (history().published() < history().lastEpoch()) {
      check(lost && problem().contains(LOST), "without a loss, nothing stops", problem());
    } else {
      check(
          table.rows().equals(surviving),
          "a table holds what the surviving history wrote",
          differences(surviving));
    }
  }

  /** Lets some time go by, in which the table may fail over. */
  private void pass() {
    time.run(time.between(0, time.chance(0.5) ? 200 : 8_000));
    mayFailOver(0.1);
  }

  private void mayFailOver(double chance) {
    if (loses && time.chance(chance)) {
      time.note("the table loses commits");
      lost |= table.lose(time.random.nextInt(1, 4));
    }
  }

  private void stepBack() throws IOException {
    Past to = anyPast();
    switchTo(true);
    History atRest = history();
    if (to == null || !atRest.stopped() || atRest.published() < atRest.lastEpoch()) {
      return;
    }
    String id = request(to.rows);
    Request.Origin origin =
        copy(to.history, id).amended(rewindTo(to.rows, atRest.lastEpoch() + 1)).onlyWhile(atRest);
    pass();
    if (time.chance(0.2)) { // Somebody resumes it while the command is on its way.
      switchTo(false);
      pass();
    }
    upgrade(atRest, id, origin);
  }

  private void repair() throws IOException {
    switchTo(true);
    History atRest = history();
    if (atRest.lastEpoch() == 0) {
      return;
    }
    Set<String> mended = new TreeSet<>(surviving);
    String row = "mended in " + requests;
    mended.add(row);
    String id = request(mended);
    Request.Origin state = copy(atRest, id);
    StagedPart part = stage(List.of(message(row, true)), atRest.lastEpoch() + 1);
    List<TaskSnapshot> snapshots = new ArrayList<>(state.snapshots());
    snapshots.set(0, snapshots.getFirst().withStaged(List.of(part)));
    pass();
    var amendment = new Amendment(Map.of(), List.of(), List.of("out"), 0);
    upgrade(
        atRest,
        id,
        new Request.Origin(
            "a repair", state.plan(), snapshots, atRest.lastEpoch(), amendment, null));
  }

  private void upgrade(History seen, String id, Request.Origin origin) {
    var version = seen.version();
    world.call(
        new Request.Upgrade(
            id,
            Request.Seen.in(seen, List.of()),
            version.submission(),
            version.plan(),
            List.of(),
            origin));
  }

  private void fork() throws IOException {
    world.call(new Request.Cancel(name));
    Ledger ledger = world.ledger(name);
    if (!time.runUntil(
        () -> ledger.history().published() == ledger.history().lastEpoch(), 60_000)) {
      return;
    }
    String parent = name;
    History ended = history();
    Past to = time.chance(0.5) ? anyPast() : null;
    pass();
    name = "fork" + requests;
    try {
      String id = request(to == null ? surviving : to.rows);
      Request.Origin origin =
          to == null
              ? copy(ended, id).amended(carryingOn(parent, ended))
              : copy(to.history, id).amended(rewindTo(to.rows, 1));
      pass();
      watch();
      pasts.clear();
      world.call(
          new Request.Submit(
              id,
              renamed(ended.version().submission()),
              ended.version().plan(),
              origin,
              1_000_000L * requests));
    } catch (IOException e) {
      name = parent;
      throw e;
    }
  }

  private Amendment carryingOn(String parent, History ended) {
    String publisher = table.publishers.get(parent);
    long epoch = ended.deliveries().of("out").epochAt(LossyTable.URL);
    var needed = new Amendment.Prerequisite("out", parent, publisher, "out", epoch, true);
    return new Amendment(Map.of(), epoch == 0 ? List.of() : List.of(needed), List.of(), 0);
  }

  private void restore(World.Backup backup, Past backedUp) throws IOException {
    world.restore(backup, false);
    surviving = new TreeSet<>(backedUp.rows);
    pasts.clear();
    watch();
    while (true) {
      History seen = history();
      pass();
      try {
        Amendment amendment = rewindTo(surviving, seen.lastEpoch() + 1);
        pass();
        var restore =
            new Pedigree.Restore(
                "restored",
                seen.lastEpoch(),
                1_000,
                List.of(),
                List.of(),
                List.of("out"),
                List.of());
        world.copyWaits = false;
        Reply reply =
            world.call(new Request.Restore(name, seen.version().request(), restore, amendment));
        check(reply instanceof Reply.Done, "a copy commits nothing until it is restored", reply);
        return;
      } catch (IOException e) {
        time.note("the restore fails:", e);
      }
    }
  }

  /** Reads the table as it is now, and stages what would make it hold these rows. */
  private Amendment rewindTo(Set<String> wanted, long epoch) throws IOException {
    List<Amendment.Prerequisite> positions = new ArrayList<>();
    table
        .positions()
        .forEach((publisher, last) ->
            positions.add(
                new Amendment.Prerequisite(
                    "out", publisher, publisher, "out", last.epoch(), true)));
    List<Message> lines = new ArrayList<>();
    differences(wanted)
        .forEach((row, there) -> lines.add(RewindPart.line("", message(row, there))));
    List<StagedPart> parts = lines.isEmpty() ? List.of() : List.of(stage(lines, epoch));
    return new Amendment(Map.of("out", new Amendment.Rewind(null, parts)), positions, List.of(), 0);
  }

  /** Says of each row on which they differ whether the table should have it. */
  private Map<String, Boolean> differences(Set<String> wanted) {
    Map<String, Boolean> changes = new TreeMap<>();
    Set<String> held = table.rows();
    held.stream().filter(it -> !wanted.contains(it)).forEach(it -> changes.put(it, false));
    wanted.stream().filter(it -> !held.contains(it)).forEach(it -> changes.put(it, true));
    return changes;
  }

  private static Message message(String row, boolean there) {
    byte[] bytes = row.getBytes(US_ASCII);
    return new Message(bytes, there ? bytes : null, List.of(), Message.NO_TIMESTAMP);
  }

  private StagedPart stage(List<Message> messages, long epoch) throws IOException {
    var lines = new ByteWriter();
    messages.forEach(it -> MessageLines.write(MessageLines.NO_OFFSET, it, lines));
    String object = Layout.data(name, 0, epoch, Layout.Kind.OUTPUT, "" + requests++);
    world.shared.put(object, lines.toArray());
    StoredObject stored = Checked.describe(object, ByteBuffer.wrap(lines.toArray()));
    return new StagedPart("out", 0, stored, messages.size()).inShare(0);
  }

  private Request.Origin copy(History then, String id) throws IOException {
    Request.Origin origin =
        then.snapshots().isEmpty() ? null : Versions.copy(world, then, name, id);
    if (origin == null) {
      throw new IOException("the state can't be copied");
    }
    return origin;
  }

  private Past anyPast() {
    return pasts.isEmpty()
        ? null
        : pasts.get(Math.max(0, pasts.size() - 1 - time.random.nextInt(6)));
  }

  private String request(Set<String> outcome) {
    String id = "request-" + requests++;
    outcomes.put(id, Set.copyOf(outcome));
    return id;
  }

  /** Keeps {@link #surviving} as the manifest of the pipeline changes. */
  private void watch() {
    world.ledger(name).changing = this::changed;
  }

  private void changed(History before, Change change) {
    // All the tasks of an attempt must agree on it.
    if (change.entries().stream().anyMatch(Entry.AttemptStarted.class::isInstance)) {
      world.inputPaused = time.chance(0.3);
    }
    if (change.entries().stream().noneMatch(Entry.EpochCommitted.class::isInstance)) {
      return;
    }
    History after = before.after(change);
    if (after.epochs().getLast().isRestored()) {
      boolean restores = change.entries().stream().anyMatch(Entry.Restored.class::isInstance);
      surviving = restores ? surviving : new TreeSet<>(outcomes.get(after.version().request()));
    } else {
      Map<Integer, Long> from = positions(before);
      positions(after)
          .forEach((partition, to) -> {
            if (to > from.getOrDefault(partition, 0L)) {
              surviving.add(partition + " " + from.getOrDefault(partition, 0L) + " " + to);
            }
          });
    }
    pasts.add(new Past(after, Set.copyOf(surviving)));
  }

  private static Map<Integer, Long> positions(History history) {
    Map<Integer, Long> lines = new TreeMap<>();
    for (TaskSnapshot task : history.snapshots()) {
      for (Position at : task.positions()) {
        lines.put(at.partition(), at.lines());
      }
    }
    return lines;
  }

  private Submission renamed(Submission was) {
    return new Submission(
        name,
        new StoredObject(Layout.code(name, "0"), 0, 0),
        was.parameters(),
        was.inputs(),
        Map.of("out", LossyTable.URL),
        was.epochMillis(),
        was.capture(),
        was.retention(),
        null,
        "id",
        null);
  }

  private void switchTo(boolean stopped) {
    world.call(new Request.Switch(name, stopped, history().switches()));
  }

  private String problem() {
    return world.call(new Request.Status(name)) instanceof Reply.Done(var status)
        ? String.valueOf(status.problem())
        : "";
  }

  private History history() {
    return world.ledger(name).history();
  }
}
