package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a pipeline's followed folders with what a lost history had read of them. A restored
 * store has forgotten the files that came since its backup, and would not miss those that were
 * deleted.
 */
final class LostInputs {
  private static final Logger LOG = LoggerFactory.getLogger(LostInputs.class);

  private final Map<String, String> urls;
  private final Map<String, List<FileRead>> own;
  private final Secret secret;

  /** {@code urls} are those with which the pipeline is to go on. */
  LostInputs(Store store, History history, Map<String, String> urls) throws IOException {
    this.urls = urls;
    own = ReadSince.followedFiles(urls, history.snapshots());
    secret = Secret.read(store);
  }

  /** Says, for each input, which files these footprints name that are gone and not given up. */
  List<String> missing(List<Footprint> lost) throws IOException {
    List<String> objections = new ArrayList<>();
    List<ReadNote> notes = open(lost);
    for (var input : own.entrySet()) {
      List<FileRead> others = filesOf(input.getKey(), notes);
      if (others.isEmpty()) {
        continue;
      }
      String url = requireNonNull(urls.get(input.getKey()));
      try (Store folder = Stores.open(FolderUrl.parse(url).folder())) {
        Set<String> missing =
            ReadByAnother.missing(others, input.getValue(), folder, FolderUrl.files(url));
        if (!FolderUrl.lost(url).containsAll(missing)) {
          objections.add(
              "Since the backup, input '%s' had read records from files that are now deleted or replaced, and those records would be lost. Put the files back, or give them up by adding this option to the input's URL in --in: lost=%s"
                  .formatted(
                      input.getKey(),
                      missing.stream()
                          .map(name -> URLEncoder.encode(name, UTF_8))
                          .collect(Collectors.joining(","))));
        }
      }
    }
    return objections;
  }

  Set<String> followed() {
    return own.keySet();
  }

  private static List<FileRead> filesOf(String input, List<ReadNote> notes) {
    return notes.stream()
        .flatMap(it -> it.inputs().getOrDefault(input, List.of()).stream())
        .toList();
  }

  private List<ReadNote> open(List<Footprint> footprints) {
    List<ReadNote> notes = new ArrayList<>();
    for (Footprint footprint : footprints) {
      try {
        if (footprint.read() != null) {
          notes.add(ReadNote.open(footprint.read(), secret));
        }
      } catch (IOException | IllegalArgumentException e) {
        LOG.warn(
            "The note of what epoch {} had read is no use: {}",
            footprint.stamp().epoch(),
            e.getMessage());
      }
    }
    return notes;
  }
}
