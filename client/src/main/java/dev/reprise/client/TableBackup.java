package dev.reprise.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.rewind.SavedTable;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds to a backup what one pipeline's outputs with a key hold. Their places are read first. What
 * the pipeline commits meanwhile is added once the backup's last epoch is known.
 */
final class TableBackup {
  private static final Logger LOG = LoggerFactory.getLogger(TableBackup.class);

  /** {@code after} is the last epoch that the place surely had as it was read. */
  private record Read(long after, String others, List<StoredObject> objects) {}

  private final ClusterClient client;
  private final Store store;
  private final Store target;
  private final History before;
  private final Submission submission;
  private final Map<String, Read> reads = new TreeMap<>();

  /** The pipeline's epochs must be held, from this history on. */
  TableBackup(ClusterClient client, Store store, Store target, History before) {
    this.client = client;
    this.store = store;
    this.target = target;
    this.before = before;
    submission = before.version().submission();
  }

  /** A place that can't be read must not cost the store its backup. */
  void readPlaces() {
    new TreeMap<>(submission.outputs())
        .forEach((output, url) -> {
          try {
            if (TableCall.mayBeKeyed(before.version().plan(), output, url)) {
              List<StoredObject> objects = new ArrayList<>();
              // The leader knows of a publication before the manifest does.
              PipelineStatus status = client.status(submission.name());
              long published = Math.max(before.published(output), status.published());
              TableCall.Answer answer = store(TableCall.Action.READ, output, published, 0, objects);
              if (answer.keyed() && answer.after() == null && status.problem() != null) {
                throw new IOException(
                    "the pipeline has a problem, and nodes of an earlier release can't show that"
                        + " the place is whole");
              } else if (answer.keyed()) {
                long after = requireNonNullElse(answer.after(), published);
                reads.put(output, new Read(after, answer.others(), objects));
              }
            }
          } catch (IOException e) {
            warn(output, e);
          }
        });
  }

  void bringUpTo(History copied, String uniqueName) {
    long epoch = copied.lastEpoch();
    long commitMillis = copied.epoch(epoch).map(Epoch::commitMillis).orElse(0L);
    reads.forEach((output, read) -> {
      try {
        if (!Objects.equals(
            submission.outputs().get(output),
            copied.version().submission().outputs().get(output))) {
          throw new IOException("its URL changed meanwhile");
        }
        if (copied.amendments().entrySet().stream()
            .anyMatch(it -> it.getKey() > read.after && it.getValue().anchors(output))) {
          throw new IOException("it had yet to be put back or taken over, and may have other rows");
        }
        List<StoredObject> later = new ArrayList<>();
        store(TableCall.Action.LIST_LATER, output, read.after, epoch, later);
        var copy =
            new SavedTable(
                uniqueName,
                epoch,
                commitMillis,
                requireNonNull(submission.outputs().get(output)),
                before.version().plan().rowsOf(output),
                read.others,
                read.objects,
                later);
        String relative = copy.laterRelative(copied);
        relative = relative != null ? relative : unmarkedRelative(copied, copy, output);
        if (relative != null) {
          throw new IOException(
              "%s may have written there since epoch %d".formatted(relative, epoch));
        }
        copy.list(target, submission.name(), output);
      } catch (IOException e) {
        warn(output, e);
      }
    });
  }

  /** A relative that may have sent rows at least once after the copy's epoch, or null. */
  private @Nullable String unmarkedRelative(History copied, SavedTable copy, String output)
      throws IOException {
    Location place = OutputPlaces.locate(copy.url());
    for (OutputPlaces relative : OutputPlaces.ofRelatives(store, submission.inputs(), copied)) {
      History its = relative.history();
      if (UnmarkedWriters.atOnce(its).stream().anyMatch(place::mayBe)
          && its.epochs().stream().anyMatch(it -> it.commitMillis() > copy.commitMillis())) {
        return relative.pipeline();
      }
    }
    List<String> forgotten =
        copied.ended() || copied.stopped()
            ? UnmarkedWriters.of(store, copied).forgotten()
            : List.of();
    for (String fork : forgotten) {
      if (!Ancestry.leadsTo(fork, submission)) {
        var found = store(TableCall.Action.FIND_UNMARKED, output, 0, 0, new ArrayList<>());
        return found.others().isEmpty() ? null : fork;
      }
    }
    return null;
  }

  private TableCall.Answer store(
      TableCall.Action action, String output, long after, long epoch, List<StoredObject> objects)
      throws IOException {
    return new TableCall(
            action,
            submission.name(),
            submission,
            output,
            before.version().plan().rowsOf(output),
            after,
            epoch,
            null,
            null)
        .make(
            client, values -> objects.addAll(SavedTable.store(values, target, submission.name())));
  }

  private void warn(String output, IOException cause) {
    LOG.warn(
        "The backup has no copy of what the output '{}' of {} holds, so a restore may be unable to"
            + " put that back: {}",
        output,
        submission.name(),
        cause.getMessage());
  }
}
