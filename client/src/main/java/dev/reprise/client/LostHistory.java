package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store that was restored has forgotten the followed files that were read since its backup, and
 * would not miss those that have been deleted. Its output folders and its nodes' disks remember
 * them. The outputs stop it from publishing, so these are asked whenever a command would leave them
 * behind.
 */
final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);

  /** A folder may be left just because it hangs. */
  private static final long PATIENCE_SECONDS = 10;

  private LostHistory() {}

  /** Throws if the job could not read all that a lost history of the pipeline had. */
  static void check(ClusterClient client, Store store, History seen, Job job) throws IOException {
    String pipeline = seen.version().submission().name();
    if (ReadSince.followedFiles(job.inputs(), List.of()).isEmpty()) {
      return;
    }
    Map<String, Callable<List<OutputFolder.Progress>>> witnesses = new TreeMap<>();
    for (String url : folders(seen)) {
      witnesses.put(url, () -> marksIn(url, store, pipeline));
    }
    for (Member node : client.nodes()) {
      witnesses.put(node.toString(), () -> notesOn(node, client, seen));
    }
    List<OutputFolder.Progress> marks = new ArrayList<>();
    Parallel.map(
            Thread::startVirtualThread,
            List.copyOf(witnesses.entrySet()),
            it -> ask(it.getKey(), it.getValue()))
        .forEach(marks::addAll);
    // Only a history that is read after the marks has all of its own among its epochs.
    History history = new Manifest(store, pipeline).read();
    marks.removeIf(it -> ReadNote.isOwn(it.output(), it.epoch(), it.committedMillis(), history));
    for (OutputFolder.Progress mark : List.copyOf(marks)) {
      if (mark.output().equals(ReadNote.NO_OUTPUT) && isSettled(mark, history, store)) {
        marks.remove(mark);
      }
    }
    List<ReadNote> notes = open(marks, Secret.read(store));
    if ((notes.isEmpty() || marks.stream().allMatch(it -> it.output().equals(ReadNote.NO_OUTPUT)))
        && hasStoppedOutput(history)) {
      LOG.warn(
          "No output folder says which files {} read before its store was restored. Unless its last"
              + " leader still has its folder and is up, any that have been deleted since the"
              + " backup will be skipped if you do not put them back",
          pipeline);
    }
    var own = ReadSince.followedFiles(job.inputs(), history.snapshots());
    for (var input : own.entrySet()) {
      List<FileRead> others = new ArrayList<>();
      notes.forEach(note -> others.addAll(note.inputs().getOrDefault(input.getKey(), List.of())));
      if (!others.isEmpty()) {
        checkAllThere(job, input.getKey(), others, input.getValue());
      }
    }
  }

  private static boolean hasStoppedOutput(History history) {
    return history.deliveries().outputs().values().stream().anyMatch(it -> it.owedEpoch() > 0);
  }

  /**
   * A node's note outlasts the redirect that settles it, as a folder's mark does not. It is settled
   * once the outputs have taken an epoch that was committed after it. Outputs may be quiet, so
   * unless one has stopped, any later commit will do if the tasks have been told of the note, or if
   * nothing shows that it is not just an earlier leader's.
   */
  private static boolean isSettled(OutputFolder.Progress note, History history, Store store)
      throws IOException {
    if (!hasStoppedOutput(history)
        && ReadNote.isOvertaken(note, history)
        && (!ReadNote.isSurelyLost(note, history) || store.has(ReadNote.told(note, history)))) {
      return true;
    }
    long taken =
        history.deliveries().outputs().values().stream()
            .filter(it -> it.owedEpoch() > 0)
            .mapToLong(Deliveries.Delivery::epoch)
            .min()
            .orElse(history.deliveries().lastFor(ReadNote.NO_OUTPUT, Set.of()));
    return history
        .epoch(taken)
        .filter(it -> it.commitMillis() > note.committedMillis())
        .isPresent();
  }

  private static void checkAllThere(
      Job job, String input, List<FileRead> others, List<FileRead> own) throws IOException {
    String url = Objects.requireNonNull(job.inputs().get(input));
    try (Store folder = Stores.open(FolderUrl.parse(url).folder())) {
      Set<String> missing = ReadByAnother.missing(others, own, folder, FolderUrl.files(url));
      Set<String> lost = FolderUrl.lost(url);
      if (!missing.stream().allMatch(it -> ReadByAnother.isGivenUp(it, lost))) {
        throw new IllegalArgumentException(
            "the store was restored from a backup. Since that backup, input '%s' had read records from files that are now deleted or replaced%s, and those records would be lost. Put the files back, or give them up by adding this option to the input's URL in --in: lost=%s"
                .formatted(
                    input,
                    aboutForgotten(missing, others, own),
                    missing.stream()
                        .map(name -> URLEncoder.encode(name, UTF_8))
                        .collect(Collectors.joining(","))));
      }
    }
  }

  private static String aboutForgotten(
      Set<String> missing, List<FileRead> others, List<FileRead> own) {
    if (missing.stream().anyMatch(ReadByAnother::standsForForgotten)) {
      return " (some of whose names are forgotten, so that .forgotten must be given up even once"
          + " they are back)";
    }
    return others.stream().anyMatch(it -> it.standsForForgotten() && !own.contains(it))
        ? " (and perhaps from earlier ones, whose names are forgotten)"
        : "";
  }

  /** Those that the pipeline has yet to publish to. */
  private static List<String> folders(History history) {
    Set<String> urls = new TreeSet<>(history.version().submission().outputs().values());
    for (Epoch epoch : history.epochs()) {
      if (epoch.number() > history.published()) {
        for (String output : history.version(epoch.attempt()).submission().outputs().keySet()) {
          urls.add(history.destination(epoch, output).submission().outputs().get(output));
        }
      }
    }
    return urls.stream().filter(Connectors::isFolder).toList();
  }

  private static List<ReadNote> open(List<OutputFolder.Progress> marks, Secret secret) {
    List<ReadNote> notes = new ArrayList<>();
    for (OutputFolder.Progress mark : marks) {
      try {
        notes.add(ReadNote.open(mark.read(), secret));
      } catch (IOException | IllegalArgumentException e) {
        LOG.warn("The note of what epoch {} had read is no use: {}", mark.epoch(), e.getMessage());
      }
    }
    return notes;
  }

  private static List<OutputFolder.Progress> marksIn(String url, Store store, String pipeline)
      throws IOException {
    try (Store folder = Stores.open(OutputUrl.parse(url).url())) {
      return OutputFolder.progress(store, pipeline, folder);
    }
  }

  private static List<OutputFolder.Progress> notesOn(
      Member node, ClusterClient client, History history) throws IOException {
    byte[] query = ReadNote.query(ReadNote.shelf(history.version().submission()));
    try (InputStream reply = client.query(node, query)) {
      return Json.parse(reply.readAllBytes(), ReadNote.OnDisk.class).notes();
    }
  }

  private static List<OutputFolder.Progress> ask(
      String url, Callable<List<OutputFolder.Progress>> witness) throws InterruptedIOException {
    var reading = new FutureTask<>(witness);
    Thread.ofPlatform().daemon().start(reading);
    try {
      return reading.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("{} can't be read: {}", url, e.toString());
      return List.of();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading " + url);
    }
  }
}
