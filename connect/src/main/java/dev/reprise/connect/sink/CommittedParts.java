package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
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
 * @param vouched whether marks show that no other history has used the place, so that the sink may
 *     skip what it likes
 */
public record CommittedParts(
    Destination to,
    String publisher,
    long epoch,
    Map<Long, Long> commits,
    Deliveries earlier,
    long lastGiven,
    List<OutgoingPart> parts,
    boolean vouched) {
  private static final int EARLIER_EPOCHS = 32;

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
    String publisher = to.ownVariantOf(submission.uniqueName(store));
    long lastGiven = earlier.lastFor(to.output(), submission.outputs().keySet());
    return new CommittedParts(to, publisher, epoch, commits, earlier, lastGiven, parts, false);
  }

  public CommittedParts vouchedFor() {
    return new CommittedParts(to, publisher, epoch, commits, earlier, lastGiven, parts, true);
  }

  /** A later epoch's parts, which the same call gives to the same sink. */
  public CommittedParts followedBy(long later, List<OutgoingPart> its) {
    return new CommittedParts(to, publisher, later, commits, earlier, lastGiven, its, vouched);
  }

  CommittedParts only(List<OutgoingPart> some) {
    return new CommittedParts(to, publisher, epoch, commits, earlier, lastGiven, some, vouched);
  }

  Instant committed() {
    return Instant.ofEpochMilli(requireNonNull(commits.get(epoch)));
  }

  /** {@code progress} is called as each part has been read. */
  Sink.Output forSink(FetchedParts bytes, Receipt receipt, Runnable progress) {
    return new Sink.Output(
        publisher,
        epoch,
        committed(),
        StagedOutput.of(bytes, this, receipt, progress),
        receipt.commits());
  }

  /** As {@link Sink.Commits}. A leader that has been replaced may be refused here too. */
  void checkOwn(long found, @Nullable Instant committed) throws ForeignEpoch {
    Long own = commits.get(found);
    boolean foreign;
    if (own != null && committed != null) {
      foreign = own != committed.toEpochMilli();
    } else {
      foreign = found < epoch ? found > lastGiven : own == null;
    }
    if (foreign) {
      throw ForeignEpoch.found(to, found);
    }
  }
}
