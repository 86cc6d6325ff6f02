package dev.reprise.cluster.node;

import dev.reprise.client.ReadNote;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.folder.OutputFolder.Progress;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.connect.source.SeenFiles;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a store that has been restored which followed files this node saw read since the backup.
 * The pipeline's next attempt must then find them, as it must after a rollback. If one is running,
 * its leader ends it once this node joins.
 */
final class RestoredInputs {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredInputs.class);
  private static final long CLOCKS_DIFFER_MILLIS = 600_000;
  private static final int TRIES = 10;

  private RestoredInputs() {}

  /** Call it before the node joins. It never keeps a node from starting. */
  static void remind(Store store, KeptReadNotes kept, Secret secret) {
    try {
      if (!kept.isEmpty()) {
        Parallel.forEach(
            Thread::startVirtualThread,
            Manifest.pipelines(store),
            pipeline -> {
              try {
                remind(store, new Manifest(store, pipeline).read(), kept, secret);
              } catch (IOException | RuntimeException e) {
                LOG.warn("Can't check whether {} was restored: {}", pipeline, e.toString());
              }
            });
      }
    } catch (IOException e) {
      LOG.warn("Can't check whether the store was restored: {}", e.toString());
    }
  }

  private static void remind(Store store, History history, KeptReadNotes kept, Secret secret)
      throws IOException {
    if (history.versions().isEmpty() || history.ended()) {
      return;
    }
    var submission = history.version().submission();
    UUID shelf = ReadNote.shelf(submission);
    var followed = ReadSince.followedFiles(submission.inputs(), history.snapshots());
    for (Progress note : kept.on(shelf)) {
      boolean late = ReadNote.isOvertaken(note, history);
      boolean sure = ReadNote.isSurelyLost(note, history);
      // Only a note's time can show that an epoch which has expired was another history's.
      boolean lost = sure || (!late && history.epoch(note.epoch()).isEmpty());
      // The mark is in the store, so that another restore takes it back.
      String told = ReadNote.told(note, history);
      if (!lost || (late && (store.has(told) || !hasVersionsSince(note, history)))) {
        continue;
      }
      Map<String, List<FileRead>> read = ReadNote.open(note.read(), secret).inputs();
      for (var own : followed.entrySet()) {
        String input = own.getKey();
        List<FileRead> others = read.getOrDefault(input, List.of());
        List<FileRead> further;
        if (ReadByAnother.forgottenUntil(own.getValue())
            <= note.committedMillis() - (sure ? 0 : CLOCKS_DIFFER_MILLIS)) {
          further = ReadByAnother.further(others, own.getValue());
        } else if (sure) {
          // It must not be asked for files that it has read too, and forgotten.
          var tasks = history.snapshots().stream().filter(it -> it.operator().equals(input));
          var forgotten = Ledger.names(store, tasks.toList());
          var encoding = history.version().plan().operator(input).encoding();
          further = ReadByAnother.neverHad(others, own.getValue(), forgotten, encoding);
        } else {
          continue;
        }
        Set<String> givenUp = late ? givenUp(input, history) : Set.of();
        List<FileRead> owed =
            further.stream().filter(it -> !ReadByAnother.isGivenUp(it.name(), givenUp)).toList();
        if (!owed.isEmpty()) {
          String url = Objects.requireNonNull(submission.inputs().get(input));
          leave(
              SeenFiles.noteOfLostHistory(input, FolderUrl.parse(url).folder(), owed),
              store,
              history);
        }
      }
      store.put(told);
    }
  }

  /** If not, the operator may have given the files up in a version that has expired. */
  private static boolean hasVersionsSince(Progress note, History history) {
    return history.versions().getFirst().firstAttempt() <= 1
        || history.epochs().getFirst().commitMillis() <= note.committedMillis();
  }

  private static Set<String> givenUp(String input, History history) {
    return history.versions().stream()
        .flatMap(it -> Stream.ofNullable(it.submission().inputs().get(input)))
        .flatMap(url -> FolderUrl.lost(url).stream())
        .collect(Collectors.toSet());
  }

  /** Leaves a note with an attempt that has yet to start, so that no earlier commit voids it. */
  private static void leave(byte[] note, Store store, History history) throws IOException {
    String pipeline = history.version().submission().name();
    long started = history.attempt();
    for (int tries = 0; tries < TRIES; tries++) {
      long next = started + 1;
      String unique = UUID.randomUUID().toString();
      store.put(
          Layout.data(pipeline, next, history.lastEpoch() + 1, Layout.Kind.SEEN, unique),
          ByteBuffer.wrap(note));
      started = new Manifest(store, pipeline).read().attempt();
      if (started < next) {
        return;
      }
    }
    throw new IOException("its attempts follow each other too quickly");
  }
}
