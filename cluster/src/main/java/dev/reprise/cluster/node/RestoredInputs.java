package dev.reprise.cluster.node;

import dev.reprise.cluster.client.ReadNote;
import dev.reprise.cluster.net.Secret;
import dev.reprise.runtime.connect.FolderUrl;
import dev.reprise.runtime.connect.ReadSince;
import dev.reprise.runtime.source.ReadByAnother;
import dev.reprise.runtime.source.SeenFiles;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.OutputFolder.Progress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a store that has just been restored which followed files this node saw read since the
 * backup. The pipeline's next attempt must then find them, as it must after a rollback.
 */
final class RestoredInputs {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredInputs.class);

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
    long lastMillis = history.epoch(history.lastEpoch()).map(Epoch::commitMillis).orElse(0L);
    for (Progress note : kept.on(ReadNote.shelf(submission))) {
      // A history that has committed since the note was written has had its say on those files.
      if (note.epoch() <= history.lastEpoch() || note.committedMillis() <= lastMillis) {
        continue;
      }
      Map<String, List<FileRead>> read = ReadNote.open(note.read(), secret).inputs();
      for (var own : ReadSince.followedFiles(submission.inputs(), history.snapshots()).entrySet()) {
        String input = own.getKey();
        String url = Objects.requireNonNull(submission.inputs().get(input));
        List<FileRead> owed =
            ReadByAnother.further(read.getOrDefault(input, List.of()), own.getValue());
        if (!owed.isEmpty()) {
          store.put(
              Layout.data(
                  submission.name(),
                  history.committedAttempt(),
                  history.lastEpoch() + 1,
                  Layout.Kind.SEEN,
                  UUID.randomUUID().toString()),
              ByteBuffer.wrap(
                  SeenFiles.noteOfLostHistory(input, FolderUrl.parse(url).folder(), owed)));
        }
      }
    }
  }
}
