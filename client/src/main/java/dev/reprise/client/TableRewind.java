package dev.reprise.client;

import dev.reprise.connect.rewind.RewindTerms;
import dev.reprise.connect.rewind.SavedTable;
import dev.reprise.connect.sink.OpenRewind;
import dev.reprise.store.Checked;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the places of outputs with a key back as they were, for a pipeline that goes back. Its
 * inputs may merge in another order this time, so it need not write again each key that it wrote
 * before.
 */
final class TableRewind {
  private static final Logger LOG = LoggerFactory.getLogger(TableRewind.class);

  private final ClusterClient client;
  private final Store store;
  private final History history;
  private final String name;
  private final long epoch;
  private final TableChoice choice;
  private final List<TableCall> checked = new ArrayList<>();

  /** {@code epoch} is the last of the history's that stands. */
  TableRewind(ClusterClient client, Store store, History history, long epoch, TableChoice choice) {
    this.client = client;
    this.store = store;
    this.history = history;
    this.epoch = epoch;
    this.choice = choice;
    name = history.version().submission().name();
  }

  /**
   * Finds the places to put back, and returns what stands in the way. It changes none.
   *
   * @param writer the version that goes on from the epoch
   * @param repeats whether an output's place may have later records
   */
  List<String> check(Submission writer, Plan plan, Predicate<String> repeats) throws IOException {
    List<String> objections = new ArrayList<>();
    List<String> undone = new ArrayList<>();
    boolean unshared = choice.mode() == TableChoice.Mode.REWIND;
    for (var place : new TreeMap<>(writer.outputs()).entrySet()) {
      String output = place.getKey();
      if (choice.mode() == TableChoice.Mode.KEEP
          || !TableCall.mayBeKeyed(plan, output, place.getValue())
          || !(unshared || repeats.test(output))) {
        continue;
      }
      var call =
          new TableCall(
              TableCall.Action.REWIND,
              name,
              writer,
              output,
              plan.rowsOf(output),
              0,
              epoch,
              new RewindTerms(hasLost() ? 0 : history.lastEpoch(), unshared, "", null));
      try {
        TableCall.Answer answer = make(call);
        if (answer.keyed()) {
          checked.add(call);
          if (answer.keys() > 0 || (repeats.test(output) && awaitsLaterRows(output))) {
            undone.add(place.getValue());
          }
        }
      } catch (InterruptedIOException | NotPermitted e) {
        throw e;
      } catch (IOException e) {
        undone.add(place.getValue());
        objections.add(
            "The output '%s' can't be put back as it was after epoch %d: %s. --tables-from BACKUP takes its rows from a backup that was made by then, and --tables keep goes on with rows that may be wrong."
                .formatted(output, epoch, e.getMessage()));
      }
    }
    String loss =
        undone.isEmpty() && objections.isEmpty()
            ? null
            : RereadCheck.loss(client, store, history, epoch, writer, undone);
    if (loss != null) {
      objections.add(
          "The rows since epoch %d would be taken back, but could not all be made again: %s. --tables keep leaves them."
              .formatted(epoch, loss));
    }
    return objections;
  }

  /** They are published before the place is put back, and so are taken back too. */
  private boolean awaitsLaterRows(String output) {
    long there = Math.max(epoch, history.published(output));
    return history.epochs().stream()
        .anyMatch(it -> it.number() > there && it.sizes().outputBytes() > 0);
  }

  boolean isNeeded() {
    return !checked.isEmpty();
  }

  private boolean hasLost() throws IOException {
    return AwaitedRestore.reason(history, StoreHome.of(store), Footprint.reported(store, name))
        != null;
  }

  /**
   * Nothing may publish to the places meanwhile. It is safe to repeat.
   *
   * @param undoneUntil the last epoch that has been published there
   * @param timeline with {@code firstEpoch}, says where the version that goes on begins
   */
  void run(long undoneUntil, String timeline, long firstEpoch) throws IOException {
    for (TableCall asked : checked) {
      String next = asked.submission().name();
      var mark =
          new Stamp(
              Ancestry.familyOf(store, history.version().submission()),
              next,
              Stamp.NO_OUTPUT,
              timeline,
              firstEpoch,
              null,
              0);
      var terms =
          new RewindTerms(
              hasLost() ? 0 : undoneUntil,
              choice.mode() == TableChoice.Mode.REWIND,
              OpenRewind.standingOf(store, next),
              mark);
      var call =
          new TableCall(
              asked.action(),
              name,
              asked.submission(),
              asked.output(),
              asked.rows(),
              0,
              epoch,
              terms);
      try {
        long keys = make(call).keys();
        if (keys > 0) {
          LOG.warn(
              "The output '{}' is back as it was after epoch {}, which took {} changes",
              call.output(),
              epoch,
              keys);
        }
      } catch (IOException e) {
        throw new IOException(
            "the output '%s' could not be put back as it was: %s"
                .formatted(call.output(), e.getMessage()),
            e);
      }
    }
  }

  /** Nodes need not reach a backup, so its copy is lent to the store. */
  private TableCall.Answer make(TableCall call) throws IOException {
    if (choice.backup() == null) {
      return call.make(client);
    }
    String uniqueName = history.version().submission().uniqueName(store);
    if (SavedTable.in(store, history, uniqueName, call.output())
        .filter(it -> it.epoch() == epoch)
        .isPresent()) {
      return call.make(client);
    }
    try (Store backup = Stores.open(choice.backup())) {
      SavedTable copy = SavedTable.in(backup, history, uniqueName, call.output()).orElse(null);
      if (copy == null) {
        LOG.warn(
            "{} has no copy of '{}' from an epoch that {} retains",
            backup.url(),
            call.output(),
            name);
        return call.make(client);
      }
      SavedTable own = SavedTable.in(store, history, uniqueName, call.output()).orElse(null);
      if (copy.equals(own)) {
        return call.make(client);
      }
      try (Closeable _ =
          () -> {
            copy.delete(store, name, call.output());
            if (own != null) {
              own.list(store, name, call.output());
            }
          }) {
        for (StoredObject object : copy.objects()) {
          Checked.copy(backup, object, store, object.name());
        }
        copy.list(store, name, call.output());
        return call.make(client);
      }
    }
  }
}
