package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One output's parts of a committed epoch, or some shares of them.
 *
 * @param publisher as in {@link Sink.Output}
 * @param commits when each epoch committed, for this one, all after it and a few before
 * @param earlier what the outputs were given before this epoch
 * @param lastGiven the last earlier epoch that this output's sink can have
 * @param rows null if its records are not rows
 * @param vouched whether marks show that no other history has used the place, so that the sink may
 *     skip what it likes
 * @param origin null if tasks made its records, or if it has none and is no rewind
 */
public record CommittedParts(
    Destination to,
    String publisher,
    long epoch,
    Map<Long, Long> commits,
    Deliveries earlier,
    long lastGiven,
    List<OutgoingPart> parts,
    @Nullable OutputRows rows,
    boolean vouched,
    @Nullable Origin origin) {
  private static final int EARLIER_EPOCHS = 32;

  /** Where the records of an epoch come from that no task ran. */
  public enum Origin {
    REWIND,
    REPAIR
  }

  /** For an epoch that tasks ran. */
  public CommittedParts(
      Destination to,
      String publisher,
      long epoch,
      Map<Long, Long> commits,
      Deliveries earlier,
      long lastGiven,
      List<OutgoingPart> parts,
      @Nullable OutputRows rows,
      boolean vouched) {
    this(to, publisher, epoch, commits, earlier, lastGiven, parts, rows, vouched, null);
  }

  public static CommittedParts of(
      Store store,
      Destination to,
      History history,
      Epoch given,
      Deliveries earlier,
      List<OutgoingPart> parts)
      throws IOException {
    long epoch = given.number();
    Map<Long, Long> commits = new TreeMap<>();
    for (long number = epoch - EARLIER_EPOCHS; number <= history.lastEpoch(); number++) {
      history.epoch(number).ifPresent(own -> commits.put(own.number(), own.commitMillis()));
    }
    Submission submission = history.version(given.attempt()).submission();
    String publisher = to.publisher(submission, store);
    long lastGiven = earlier.lastFor(to.output(), submission.outputs().keySet());
    Amendment.Rewind rewind = history.amendment(epoch).rewinds().get(to.output());
    boolean repairs = given.isRestored() && !parts.isEmpty();
    return new CommittedParts(
        to,
        publisher,
        epoch,
        commits,
        earlier,
        lastGiven,
        parts,
        rewind != null
            ? rewind.rows()
            : history.version(given.attempt()).plan().rowsOf(to.output()),
        false,
        rewind != null ? Origin.REWIND : repairs ? Origin.REPAIR : null);
  }

  public CommittedParts vouchedFor() {
    return new CommittedParts(
        to, publisher, epoch, commits, earlier, lastGiven, parts, rows, true, origin);
  }

  /** A later epoch's parts, which the same call gives to the same sink. */
  public CommittedParts followedBy(History history, Epoch later, List<OutgoingPart> its) {
    OutputRows itsRows = history.version(later.attempt()).plan().rowsOf(to.output());
    return new CommittedParts(
        to, publisher, later.number(), commits, earlier, lastGiven, its, itsRows, vouched);
  }

  CommittedParts only(List<OutgoingPart> some) {
    return new CommittedParts(
        to, publisher, epoch, commits, earlier, lastGiven, some, rows, vouched, origin);
  }

  /** For a message that has many epochs, each of which would otherwise list the commits of all. */
  CommittedParts withOnlyItsCommit() {
    var own = Map.of(epoch, committed().toEpochMilli());
    return new CommittedParts(
        to, publisher, epoch, own, earlier, lastGiven, parts, rows, vouched, origin);
  }

  Instant committed() {
    return Instant.ofEpochMilli(requireNonNull(commits.get(epoch)));
  }

  /** {@code progress} is called as each part has been read. */
  Sink.Output forSink(FetchedParts bytes, Receipt receipt, Runnable progress) {
    List<Sink.Part> staged = StagedOutput.of(bytes, this, receipt, progress);
    return new Sink.Output(
        publisher,
        epoch,
        committed(),
        origin == Origin.REWIND
            ? staged.stream().<Sink.Part>map(it -> new RewindPart(it, rows)).toList()
            : staged,
        receipt.commits());
  }

  /**
   * As {@link Sink.Commits}. An epoch that another leader has committed since these were made is
   * refused too, but not as a sign of a restore.
   */
  Sink.Commits ownCommits(Store store) {
    return (found, committed) -> checkOwn(store, found, committed);
  }

  private void checkOwn(Store store, long found, @Nullable Instant committed) throws IOException {
    Long own = commits.get(found);
    boolean foreign;
    if (own != null && committed != null) {
      foreign = own != committed.toEpochMilli();
    } else {
      foreign = found < epoch ? found > lastGiven : own == null;
    }
    if (foreign && own == null && found > epoch) {
      History now = newest(store);
      boolean sameTime =
          committed == null
              || now.epoch(found).stream()
                  .allMatch(it -> it.commitMillis() == committed.toEpochMilli());
      if (now.lastEpoch() >= found && sameTime) {
        throw overtaken(found);
      }
    }
    if (foreign) {
      throw ForeignEpoch.found(to, found);
    }
  }

  /** Why a sink may not pass over these parts, though no note says that it was given them. */
  IOException skipped(Store store) throws IOException {
    // The notes are collected once the epoch is out.
    return newest(store).published(to.output()) >= epoch
        ? overtaken(epoch)
        : ForeignEpoch.skipped(to, epoch);
  }

  private History newest(Store store) throws IOException {
    return new Manifest(store, to.pipeline(), Runnable::run).read();
  }

  private IOException overtaken(long number) {
    return new IOException(
        "another leader has meanwhile given epoch %d to the output '%s'"
            .formatted(number, to.output()));
  }
}
