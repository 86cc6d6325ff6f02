package dev.reprise.incident.search;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.task.HeldRecord;
import dev.reprise.engine.upgrade.Lifetimes;
import dev.reprise.engine.upgrade.StartingState;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.stored.Archive;
import dev.reprise.state.Cell;
import dev.reprise.state.Runs;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keys' states at the end of one epoch, read from its snapshots. It needs no capture or code. */
public record StoredState(Archive archive, Epoch epoch, Plan plan, List<TaskSnapshot> snapshots) {
  /** One key's state, and the time of its timer, which may be JSON's null. */
  public record Row(String operator, long epoch, JsonNode key, JsonNode state, JsonNode timer) {
    @Override
    public String toString() {
      return "%s %s: %s%s"
          .formatted(
              operator,
              Trees.print(key),
              Trees.print(state),
              timer.isNull() ? "" : ", timer at " + timer);
    }
  }

  /**
   * Opens the epoch with a number, or the last that had committed at a moment, or else the newest.
   *
   * @throws CannotVerify if the store has no such snapshot
   */
  public static StoredState open(
      Store store, String pipeline, @Nullable Long number, @Nullable Instant at)
      throws IOException, CannotVerify {
    Archive archive = Archive.open(store, pipeline);
    History history = archive.history();
    List<Epoch> kept = history.epochs().stream().filter(it -> it.commitChange() != 0).toList();
    Epoch epoch =
        history.epochs().reversed().stream()
            .filter(it -> number == null || it.number() == number)
            .filter(it -> at == null || it.commitMillis() <= at.toEpochMilli())
            .findFirst()
            .filter(it -> at == null || !history.mayHaveForgotten(it, at.toEpochMilli()))
            .orElse(null);
    if (epoch == null || !kept.contains(epoch)) {
      String wanted = number != null ? " of epoch " + number : at != null ? " from " + at : "";
      throw new CannotVerify(
          "%s has no snapshot%s. %s"
              .formatted(
                  pipeline,
                  wanted,
                  kept.isEmpty()
                      ? "It has committed no epoch, or all have expired"
                      : "The oldest that it has is of epoch %d, and the newest of epoch %d"
                          .formatted(kept.getFirst().number(), kept.getLast().number())));
    }
    return new StoredState(
        archive,
        epoch,
        history.version(epoch.attempt()).plan(),
        archive.manifest().snapshots(epoch));
  }

  /** The key's state in the named operator, or in each that can have such a key. */
  public List<Row> get(@Nullable String operator, String typed) throws IOException, CannotVerify {
    var key = new TypedKey(typed);
    key.check(List.of(plan), operator);
    List<Row> rows = new ArrayList<>();
    for (Plan.Operator each : plan.operators()) {
      if (!TypedKey.isNamed(operator, plan, each)) {
        continue;
      }
      Plan.Operator window = plan.spreadBy(each);
      if (window != null) {
        // It has only the hot keys, each under a number for every task that ever added it up.
        Describer keys = describer(window);
        List<JsonNode> wanted =
            key.formsIn(window).stream().map(it -> Trees.of(keys.key(Bytes.of(it)))).toList();
        scan(each.name(), row -> !wanted.contains(row.key) || rows.add(row));
      }
      try {
        for (byte[] own : key.formsIn(each)) {
          Optional.ofNullable(reader(each).get(own)).flatMap(rows(each)).ifPresent(rows::add);
        }
      } catch (NoSuchFileException e) {
        throw collected(e);
      }
    }
    if (rows.isEmpty()) {
      key.checkAbsence(List.of(plan), operator);
    }
    return rows;
  }

  /** Gives each key's state in the named operator, or in all, while {@code each} returns true. */
  public void scan(@Nullable String operator, Predicate<Row> each)
      throws IOException, CannotVerify {
    if (operator != null && plan.operator(operator).keySchema() == null) {
      throw new IllegalArgumentException(operator + " is a source, so it has no keys or state");
    }
    for (Plan.Operator one : plan.operators()) {
      if (one.keySchema() != null && (operator == null || operator.equals(one.name()))) {
        Function<Cell, Optional<Row>> rows = rows(one);
        try {
          for (Cell cell : reader(one)) {
            if (!rows.apply(cell).map(each::test).orElse(true)) {
              return;
            }
          }
        } catch (UncheckedIOException e) {
          if (e.getCause() instanceof NoSuchFileException missing) {
            throw collected(missing);
          }
          throw e.getCause();
        }
      }
    }
  }

  private CannotVerify collected(NoSuchFileException missing) {
    return new CannotVerify(
        "the store no longer has %s. Only the newest snapshot, and those beside a capture, are kept"
            .formatted(missing.getMessage()));
  }

  private SnapshotReader reader(Plan.Operator operator) {
    return StartingState.of(plan, snapshots, operator, 0, plan.keyGroups() - 1)
        .reader(archive.store());
  }

  private Describer describer(Plan.Operator operator) {
    return new Describer(plan, plan.tasks(operator.name()).getFirst());
  }

  /** A snapshot has the watermark from after the records that its task holds. */
  private long lowestWatermark(Plan.Operator operator) {
    List<TaskSnapshot> own =
        snapshots.stream().filter(it -> it.operator().equals(operator.name())).toList();
    var held = Runs.ofHeldRecords(own, 0, plan.keyGroups() - 1);
    return LongStream.concat(
            own.stream().mapToLong(TaskSnapshot::watermark),
            HeldRecord.read(archive.store(), plan.keyGroups(), held).stream()
                .mapToLong(HeldRecord::watermark))
        .min()
        .orElse(Long.MIN_VALUE);
  }

  /** Shows cells as the code would find them, and none for one that has wholly expired. */
  private Function<Cell, Optional<Row>> rows(Plan.Operator operator) {
    Describer task = describer(operator);
    Plan.Operator window = plan.spreadBy(operator);
    Describer keys = window == null ? task : describer(window);
    UnaryOperator<Cell> unexpired = Lifetimes.unexpired(operator, lowestWatermark(operator));
    return stored -> {
      Cell cell = unexpired.apply(stored);
      JsonNode plain = task.plain(task.readable(cell));
      JsonNode state = plain.path("state");
      if (!cell.equals(stored)
          && plain.path("timer").isNull()
          && (state.isNull()
              || (state.isObject()
                  && state
                      .valueStream()
                      .allMatch(it -> it.isNull() || (it.isArray() && it.isEmpty()))))) {
        return Optional.empty();
      }
      byte[] key =
          window == null ? cell.key() : Codecs.of(byte[].class).read(new ByteReader(cell.key()));
      return Optional.of(
          new Row(
              operator.name(),
              epoch.number(),
              Trees.of(keys.key(Bytes.of(key))),
              state,
              plain.path("timer")));
    };
  }
}
