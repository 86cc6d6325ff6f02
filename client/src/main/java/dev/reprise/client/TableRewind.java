package dev.reprise.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.rewind.KeyValue;
import dev.reprise.connect.rewind.RewindTerms;
import dev.reprise.connect.rewind.SavedTable;
import dev.reprise.connect.sink.RewindPart;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Checked;
import dev.reprise.store.Location;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import java.io.Closeable;
import java.io.DataInput;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages what puts the places of outputs with a key back as they were, as the first epoch of a
 * pipeline that goes back. Its inputs may merge in another order this time, so it need not write
 * again each key that it wrote before.
 */
final class TableRewind {
  private static final Logger LOG = LoggerFactory.getLogger(TableRewind.class);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** For how long a command waits for an output that fails, and for one that is only slow. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration DELAY_PATIENCE = Duration.ofMinutes(10);

  private final ClusterClient client;
  private final Store store;
  private final History history;
  private final String name;
  private final long epoch;
  private final TableChoice choice;
  private final boolean inputsWhole;
  private final List<TableCall> checked = new ArrayList<>();
  private final List<PartWriter> staged = new ArrayList<>();

  /** The outputs whose places may hold rows that were sent at least once, under any key. */
  private final Set<String> doubted = new HashSet<>();

  /** The outputs whose places are to be put back, whether or not they can be. */
  private final Set<String> owed = new TreeSet<>();

  private @Nullable UnmarkedWriters writers;

  /** Which other places a command looks at, for rows that were sent at least once. */
  enum Search {
    /** None, since the pipeline may still write there. */
    NOWHERE,
    /** Those that the pipeline has written, for the rows of other forks and of lost histories. */
    FOR_OTHERS,
    /** Any of the family's, and for the pipeline's own uncommitted rows too. */
    FOR_ALL;

    static Search of(boolean republish) {
      return republish ? FOR_ALL : FOR_OTHERS;
    }
  }

  /**
   * Prepares to go back.
   *
   * @param epoch the last of the history's that stands
   * @param inputsWhole the operator's word that followed folders hold every file that a history has
   *     read which the store has lost
   */
  TableRewind(
      ClusterClient client,
      Store store,
      History history,
      long epoch,
      TableChoice choice,
      boolean inputsWhole) {
    this.client = client;
    this.store = store;
    this.history = history;
    this.epoch = epoch;
    this.choice = choice;
    this.inputsWhole = inputsWhole;
    name = history.version().submission().name();
  }

  /**
   * Finds the places to put back, and returns what stands in the way. It changes none.
   *
   * @param writer the version that goes on from the epoch
   * @param repeats whether an output's place may have later records, as marks and epochs show
   */
  List<String> check(Submission writer, Plan plan, Predicate<String> repeats, Search search)
      throws IOException {
    List<String> objections = new ArrayList<>();
    List<String> undone = new ArrayList<>();
    boolean mayStage = Gate.AMENDMENTS.isOpenAt(client.overview().level());
    boolean unshared = choice.mode() == TableChoice.Mode.REWIND;
    for (var place : new TreeMap<>(writer.outputs()).entrySet()) {
      String output = place.getKey();
      if (choice.mode() == TableChoice.Mode.KEEP
          || !TableCall.mayBeKeyed(plan, output, place.getValue())) {
        continue;
      }
      boolean asked = unshared || repeats.test(output);
      if (mayHoldUnmarked(writer, plan, output, asked ? Search.FOR_ALL : search)) {
        doubted.add(output);
      } else if (!asked) {
        continue;
      }
      // Any release says whether an output has a key as it lists the records of no epochs.
      var action = mayStage ? TableCall.Action.COMPARE : TableCall.Action.LIST_LATER;
      var call = call(action, writer, output, plan.rowsOf(output), history);
      try {
        TableCall.Answer answer = make(call, _ -> {});
        if (answer.keyed() && !mayStage) {
          objections.add(
              "The output '%s' can be put back only at feature level %d. Once every node has this release, run `reprise level --raise %2$d`, or add --tables keep to go on with rows that may be wrong."
                  .formatted(output, Gate.AMENDMENTS.level()));
        } else if (answer.keyed() && (asked || answer.keys() > 0)) {
          checked.add(call);
          owed.add(output);
          if (answer.keys() > 0 || (repeats.test(output) && awaitsLaterRows(output))) {
            undone.add(place.getValue());
          }
        }
      } catch (InterruptedIOException | NotPermitted e) {
        throw e;
      } catch (IOException e) {
        undone.add(place.getValue());
        owed.add(output);
        objections.add(
            "The output '%s' %scan't be put back as it was after epoch %d: %s. --tables-from BACKUP takes its rows from a backup that was made by then, and --tables keep goes on with rows that may be wrong."
                .formatted(
                    output,
                    doubted.contains(output)
                        ? "may hold rows that were sent at least once, which can't be told from"
                            + " other writers'. It "
                        : "",
                    epoch,
                    e.getMessage()));
      }
    }
    objections.addAll(aboutInputs(history, writer, undone));
    return objections;
  }

  /** A place that shows no sign of such rows may still hold them, so only a proof says no. */
  private boolean mayHoldUnmarked(Submission writer, Plan plan, String output, Search search)
      throws IOException {
    Location place = OutputPlaces.locate(requireNonNull(writer.outputs().get(output)));
    boolean all = search == Search.FOR_ALL;
    boolean written =
        OutputPlaces.runBy(history)
            .map(OutputPlaces::locate)
            .anyMatch(all ? place::mayBe : place::isSurely);
    if (search == Search.NOWHERE || !(all || written)) {
      return false;
    }
    if (writers == null) {
      writers = UnmarkedWriters.of(store, history);
    }
    boolean byItself = writers.own().stream().anyMatch(place::mayBe);
    if ((all && byItself) || writers.others().stream().anyMatch(place::mayBe)) {
      return true;
    } else if (!written
        || (writers.unknown().isEmpty() && history.freshRestores().isEmpty() && !hasLost())) {
      return false;
    }
    try {
      var call = call(TableCall.Action.FIND_UNMARKED, writer, output, plan.rowsOf(output), history);
      return byItself || !call.make(client).others().isEmpty();
    } catch (InterruptedIOException | NotPermitted e) {
      throw e;
    } catch (IOException _) {
      return true;
    }
  }

  private TableCall call(
      TableCall.Action action,
      Submission writer,
      String output,
      @Nullable OutputRows rows,
      History now)
      throws IOException {
    var terms =
        new RewindTerms(
            doubted.contains(output) || hasLost() ? 0 : now.lastEpoch(),
            choice.mode() == TableChoice.Mode.REWIND);
    // A node of release 0.6.0 can't read them, and a listing needs none.
    RewindTerms sent = action == TableCall.Action.LIST_LATER ? null : terms;
    return new TableCall(action, name, writer, output, rows, epoch, epoch, sent, null);
  }

  /** {@code undone} has the URLs of the places that would lose rows. */
  private List<String> aboutInputs(History now, Submission writer, List<String> undone)
      throws IOException {
    String loss =
        undone.isEmpty()
            ? null
            : RereadCheck.loss(client, store, now, epoch, writer, undone, inputsWhole);
    if (loss == null
        && writers != null
        && !writers.forgotten().isEmpty()
        && !inputsWhole
        && !FolderUrl.followed(writer.inputs()).isEmpty()
        && doubted.stream().map(writer.outputs()::get).anyMatch(undone::contains)) {
      loss = RereadCheck.needsVouching(writers.forgotten().getFirst());
    }
    return loss == null
        ? List.of()
        : List.of(
            "The rows since epoch %d would be taken back, but could not all be made again: %s. --tables keep leaves them."
                .formatted(epoch, loss));
  }

  /** Whether rows that are to be taken back have yet to reach the output's place. */
  private boolean awaitsLaterRows(String output) {
    long there = Math.max(epoch, history.published(output));
    return history.epochs().stream()
        .anyMatch(it -> it.number() > there && it.sizes().outputBytes() > 0);
  }

  Set<String> owed() {
    return owed;
  }

  boolean isNeeded() {
    return !checked.isEmpty();
  }

  private boolean hasLost() throws IOException {
    return AwaitedRestore.reason(history, StoreHome.of(store), Footprint.reported(store, name))
        != null;
  }

  /**
   * Reads the places that {@link #check} has found, and stages their changes. It changes none.
   *
   * @param atRest the history, which must publish nothing that is to be undone from now on
   * @param firstEpoch the epoch that is to publish them, in the pipeline that goes on
   */
  Amendment stage(History atRest, long firstEpoch) throws IOException {
    Map<String, Amendment.Rewind> rewinds = new TreeMap<>();
    List<Amendment.Prerequisite> prerequisites = new ArrayList<>();
    List<String> undone = new ArrayList<>();
    for (TableCall asked : checked) {
      Submission next = asked.submission();
      String output = asked.output();
      var writer = new PartWriter(store, next.name(), firstEpoch, output, 0);
      staged.add(writer);
      TableCall.Answer answer;
      try {
        answer =
            make(
                call(TableCall.Action.LIST_CHANGES, next, output, asked.rows(), atRest),
                change -> {
                  if (writer.add(RewindPart.line(change.id(), change.message()))) {
                    writer.cut();
                  }
                });
        writer.cut();
      } catch (InterruptedIOException | NotPermitted e) {
        throw e;
      } catch (IOException e) {
        throw new IOException(
            "nothing has changed, as the output '%s' can't be put back: %s"
                .formatted(output, e.getMessage()),
            e);
      }
      rewinds.put(output, new Amendment.Rewind(asked.rows(), List.copyOf(writer.parts)));
      prerequisites.addAll(requireNonNullElse(answer.positions(), List.of()));
      if (answer.keys() > 0) {
        undone.add(requireNonNull(next.outputs().get(output)));
      }
    }
    // Staging can take long, and input may have been read or lost since the check.
    if (isNeeded()) {
      List<String> objections = aboutInputs(atRest, checked.getFirst().submission(), undone);
      if (!objections.isEmpty()) {
        throw new IllegalArgumentException(objections.getFirst());
      }
    }
    return new Amendment(rewinds, prerequisites, List.of(), 0);
  }

  /** Deletes what has been staged, for an epoch that will never commit. */
  void discard() throws IOException {
    for (PartWriter writer : staged) {
      writer.discard();
    }
  }

  /**
   * Returns once the epoch that {@link #stage} was for has been published. Its leader goes on with
   * that whatever becomes of the command.
   */
  PipelineStatus awaitPublished(String pipeline, long firstEpoch) throws IOException {
    long wellAt = System.nanoTime();
    PipelineStatus status = client.status(pipeline);
    for (; status.published() < firstEpoch; status = client.status(pipeline)) {
      if (status.problem() == null) {
        wellAt = System.nanoTime();
      } else if (System.nanoTime() - wellAt
          > (status.delayed() ? DELAY_PATIENCE : PATIENCE).toNanos()) {
        throw new IOException(
            "%s has gone back, but its outputs have yet to, and its leader keeps trying: %s"
                .formatted(pipeline, status.problem()));
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    for (PartWriter writer : staged) {
      if (!writer.parts.isEmpty()) {
        LOG.warn(
            "The output '{}' is back as it was after epoch {}, which took {} changes",
            writer.parts.getFirst().output(),
            epoch,
            writer.parts.stream().mapToLong(StagedPart::lines).sum());
      }
    }
    return status;
  }

  /** Nodes need not reach a backup, so its copy is lent to the store. */
  private TableCall.Answer make(TableCall call, KeyValue.Taker changes) throws IOException {
    Parallel.Action<DataInput> values = reply -> KeyValue.readAll(reply, changes);
    if (choice.backup() == null) {
      return call.make(client, values);
    }
    String uniqueName = history.version().submission().uniqueName(store);
    if (SavedTable.in(store, history, uniqueName, call.output())
        .filter(it -> it.epoch() == epoch)
        .isPresent()) {
      return call.make(client, values);
    }
    try (Store backup = Stores.open(choice.backup())) {
      SavedTable copy = SavedTable.in(backup, history, uniqueName, call.output()).orElse(null);
      if (copy == null) {
        LOG.warn(
            "{} has no copy of '{}' from an epoch that {} retains",
            backup.url(),
            call.output(),
            name);
        return call.make(client, values);
      }
      SavedTable own = SavedTable.in(store, history, uniqueName, call.output()).orElse(null);
      if (copy.equals(own)) {
        return call.make(client, values);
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
        return call.make(client, values);
      }
    }
  }
}
