package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Parent;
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
 */
public record CommittedParts(
    Destination to,
    String publisher,
    long epoch,
    Map<Long, Long> commits,
    Deliveries earlier,
    long lastGiven,
    List<OutgoingPart> parts) {
  private static final int EARLIER_EPOCHS = 32;

  public static CommittedParts of(
      Destination to,
      String publisher,
      History history,
      Epoch given,
      Deliveries earlier,
      List<OutgoingPart> parts) {
    long epoch = given.number();
    Map<Long, Long> commits = new TreeMap<>();
    for (long number = epoch - EARLIER_EPOCHS; number <= history.lastEpoch(); number++) {
      history.epoch(number).ifPresent(own -> commits.put(own.number(), own.commitMillis()));
    }
    var outputs = history.version(given.attempt()).submission().outputs().keySet();
    return new CommittedParts(
        to, publisher, epoch, commits, earlier, earlier.lastFor(to.output(), outputs), parts);
  }

  /** The epoch that a pipeline which has ended never had, as which its fork takes over. */
  public static CommittedParts afterEnd(Destination to, String publisher, Parent ended) {
    long last = ended.lastEpoch();
    return new CommittedParts(
        to,
        publisher,
        last + 1,
        Map.of(last + 1, ended.endMillis()),
        ended.deliveries(),
        ended.deliveries().lastFor(to.output(), ended.outputs().keySet()),
        List.of());
  }

  CommittedParts only(List<OutgoingPart> some) {
    return new CommittedParts(to, publisher, epoch, commits, earlier, lastGiven, some);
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
        receipt.watching(this::checkOwn));
  }

  /** As {@link Sink.Commits}. A leader that has been replaced may be refused here too. */
  private void checkOwn(long found, @Nullable Instant committed) throws ForeignEpoch {
    check(found, committed, lastGiven);
  }

  /** The same for an epoch that a folder has under the name of any of the pipeline's outputs. */
  void checkOwn(String output, long found, @Nullable Instant committed) throws ForeignEpoch {
    check(found, committed, earlier.of(output).epoch());
  }

  private void check(long found, @Nullable Instant committed, long last) throws ForeignEpoch {
    Long own = commits.get(found);
    boolean foreign;
    if (own != null && committed != null) {
      foreign = own != committed.toEpochMilli();
    } else {
      foreign = found < epoch ? found > last : own == null;
    }
    if (foreign) {
      throw ForeignEpoch.found(to, found);
    }
  }
}
